# 2205: A drain was lost with a connection

Case: `membership.drain_is_lost_with_a_connection`.

**How it showed.** In the scenario `mayhem` of the promise checker, with seed 93011, a worker was asked to leave just as a link was cut. It was still there after 90 s, which breaks P42.
That run's logs were not kept, and four more runs had other schedules and passed. So the cause below was found by reading, and is the likely one. The case provokes it, and ends in the same way.

**Cause.** The leader sent its order to drain once, and the request was answered with 200. If the worker replaced its connection before the order came, nobody remembered it.

**Fix.** The log records the drain under the worker's incarnation before the request is answered. Every leader repeats the order until that process reports that it drains. A new process of the same name is not affected.

**Test.** That of the case's name, in the coordinator's `leader/mod.rs`. It loses the first order and changes the leader.

**Cost.** The format changes: the log has a new record, and the ledger lists the last 2,000 drained processes, which takes at most 20 kB.
