# 5483: A vnode returned without its recent changes

**The problem.** `freshet-sim 549000 --forks` at `b9b43aa7` left a subscriber with a count of 16 for 18. The row was right again after its group's next change, so the state was right and a delta had lacked one vnode's change.

**The cause.** A worker keeps a vnode that leaves it, with its recent changes as a section that is not merged into its logs. A question merges such sections only if it asks for epochs up to the newest that was ever *loaded*, and a kept section did not raise that epoch.
The new owner crashed before the next checkpoint, so the vnode came back with nothing to load. Until the next checkpoint merged all sections, the worker answered without that vnode's earlier changes, and did not say that any were missing.

The same lines are in `8af3d21d`. Today's changes only altered the seed's timing, and it passes at `d3e48a0e`.

**The fix.** A kept section counts as loaded up to its checkpoint. The seed passes with only that change, and `a_vnode_that_leaves_and_returns_at_one_checkpoint_has_its_changes` tests it. It has not been shown on real processes.
