# 1912: The simulator never cancelled a stopped replan

**How it showed.** `every_promise_holds_beside_runaway_views_and_poison` failed with the seed 73, since a build did not end.

**Cause.** The simulator's model of a gateway was incomplete. It marks every fourth build as a replan. A replan that meets damage is now stopped, and then waits to be cancelled. A real gateway does that (`gateway/src/sql/replan.rs`), and the model did not.

**Fix.** After the storm, the model cancels a replan that the status lists as stopped. Any other build must still end by itself, and the cancelled one must be gone. No seed, limit or fault has changed.

**Cost.** None.
