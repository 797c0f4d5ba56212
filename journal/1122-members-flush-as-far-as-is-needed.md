# 1122: Members flush as far as the taker needs

**How it showed.** In a seed of `freshet-sim --mixed`, a worker could never leave, since the only other one had a sixteenth of its memory. A joiner that was smaller still waited for a minute in vain, as 0790 says.

**Cause.** A member that was told to flush always kept a sixteenth of its own budget.

**Fix.** The order says how much to keep: a sixteenth of the member's budget, or a quarter of the takers' memory if that is less.

**Test.** `members_flush_as_far_as_a_much_smaller_worker_needs`, in `coordinator/src/steer/tests_of_room.rs`.

**Cost.** `Order::Spill` has a field. While such a move waits, the members read nearly everything from disk.
