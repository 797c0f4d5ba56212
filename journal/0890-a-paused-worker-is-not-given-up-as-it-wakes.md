# 0890: A paused worker is not given up as it wakes

**How it showed.** With `--failure-timeout 10s`, a worker that paused for 3 s was now and then given up just as it woke (`failure_timeout_is_not_kept`, after 0781). Under a heavy feed, that happened within three pauses in each of four runs.

**Cause.** A node replaces its connection to the leader after 3 s of silence, and counted its own pause as such. If its lookup of the leader ended before it had read the waiting messages, it hung up, and the leader takes a closed connection for a dead process. Likewise, a read that was in flight during the pause counted as a long wait for the store or the disk.

**Fix.** A node hangs up only after it has also been looking for the leader for 0.8 s. After a pause of over a second, a worker counts its waits afresh.

**Test.** `failure_timeout_is_not_kept_by_a_paused_node_that_hangs_up`, in `net/src/leader.rs`, and `failure_timeout_is_not_kept_for_a_read_that_spans_a_pause`, in `worker/src/spilling.rs`.

**Cost.** A node whose connection did die during its pause dials again 0.8 s later. A bad path to the store is timed anew after each such pause.
