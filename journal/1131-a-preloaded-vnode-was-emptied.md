# 1131: A preloaded vnode was emptied after it had been loaded

**How it showed.** In one of 10,000 seeds of `freshet-sim --mixed`, a keyed table lacked two rows after a worker had left, and went on without them.

**Cause.** A new leader began the move afresh, so the heir was told to drop its preloaded vnodes, and then to preload them again. Dropping is a chore in the engine's queue. Loading is background work, which gets a turn in that same queue after each epoch. On a slow worker such a turn was still ahead of the drop. So the vnodes were loaded and then emptied, while the worker's books said that it held them. It then became their owner, and saved them as they were.

**Fix.** Nothing is loaded while a drop waits.

**Test.** `a_guest_is_not_loaded_ahead_of_its_own_dismissal_in_any_order_of_events`, in `worker/src/tests_of_holdings.rs` since 1260.

**Cost.** None.
