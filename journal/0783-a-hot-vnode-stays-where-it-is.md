# 0783: A hot vnode stays where it is

**How it showed.** One vnode with nearly all the work was passed from worker to worker, with 204 vnodes in each move (`hot_vnode_flaps`).

**Cause.** Most of its work was done after its operator had returned, and such time was dealt out evenly over the worker's vnodes. So it looked only a little costlier than the others, and was the first to go. Even a vnode that was measured right could be moved for a small gain.

**Fix.** Unmeasured time beyond what every worker has is dealt out by the vnodes' measured times. A vnode is not moved if it would cost the taker more than all the giver's other vnodes cost the giver. Those others move instead.

**Test.** `hot_vnode_flaps`, in `coordinator/src/steer/skew.rs` and in `placement/tests/it/skew.rs`.

**Cost.** Such a vnode also stays on a machine that is somewhat slower than the others.
