# 0781: Peers keep the failure timeout

**How it showed.** With `--failure-timeout 10s`, two workers paused for 3 s, and the healthy third was given up (`failure_timeout_is_not_kept`). With 200ms, healthy workers were given up all the time.

**Cause.** Workers waited a constant 1.2 s for a peer, and a new leader 1.5 s for its members. Heartbeats are 200 ms apart, whatever the timeout.

**Fix.** The assignment carries the timeout, and a worker waits 200 ms longer than that for a peer. A new leader waits at least as long as the timeout. A timeout under 500 ms is refused.

**Test.** `failure_timeout_is_not_kept`, in `worker/src/peers.rs`, and `a_failure_timeout_that_healthy_workers_would_miss_is_refused`.

**Cost.** `Assignment` has a new field. With a long timeout, a cut link between two workers takes as long to find.
