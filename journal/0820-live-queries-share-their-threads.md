# 0820: Readers share the threads for live queries

**How it showed.** One request with 64 slow live queries froze another reader's stream for 159 s, also after its client had left and been revoked (`live_queries_starve_others`).

**Cause.** Four threads ran steps of up to 10 s in their order of arrival, and no step was ever cancelled.

**Fix.** A token, or a JWT's subject, may have four steps under way, and all steps take turns of 10 ms (`delivery/src/live/threads.rs`). A step that gets no turn for half a second runs without,
since the others may be in calls that can't be interrupted. A query that several readers follow is in a share of its own. Work on a query is given up when its last subscriber leaves.

**Tests.** `live_queries_starve_others` in `threads.rs`, and `work_on_live_queries_ends_when_their_subscriber_leaves` in `crates/gateway/tests/it/live.rs`.

**Cost.** Up to 128 steps keep a thread and their memory at once, where four did. Clients that share one token still wait for each other.
