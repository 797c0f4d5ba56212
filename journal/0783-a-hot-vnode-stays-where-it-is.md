# 0783: A hot vnode stays where it is

**How it showed.** One vnode with nearly all the work was passed from worker to worker, with 204 vnodes in each move (`hot_vnode_flaps`).

**Cause.** Moving it to an idler worker always seemed to gain a little, and the giver then seemed cured. But some of its work is measured as its neighbours', and that followed it.

**Fix.** A vnode is not moved if it would cost the taker more than all the giver's other vnodes cost the giver. Those others move instead.

**Test.** `hot_vnode_flaps` and `two_hot_vnodes_of_one_worker_are_parted`, in `placement/tests/it/skew.rs`.

**Cost.** Such a vnode also stays on a machine that is somewhat slower than the others.
