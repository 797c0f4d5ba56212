# 0783: A hot vnode stays where it is

**How it showed.** One vnode with nearly all the work was passed from worker to worker, with 204 vnodes in each move (`hot_vnode_flaps`).

**Cause.** The hot vnode was the first, which has all the work without a key. Its time is measured as that of its whole worker, so it looked like any other and was the first to go. Any other hot vnode could be moved for a small gain, which was lost when work that is measured as its neighbours' followed it.

**Fix.** The first vnode is never moved for skew. Nor is another, if it would cost the taker more than all the giver's other vnodes cost the giver. Those others move instead.

**Test.** `hot_vnode_flaps` and `two_hot_vnodes_of_one_worker_are_parted`, in `placement/tests/it/skew.rs`.

**Cost.** Such a vnode also stays on a machine that is somewhat slower than the others.
