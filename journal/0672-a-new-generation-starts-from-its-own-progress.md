# 0672: A new generation starts from its own progress

**How it showed.** A lagging pool lost a worker, and the leader changed during the replay. The pool took no further checkpoint
(`new_leader_ends_checkpoints`).

**Cause.** The first epochs of a generation were sent as far as the previous generation's progress allowed, and a checkpoint was ordered there. The
new leader knew only the replay's progress, and ordered an earlier checkpoint, which the workers ignored.

**Fix.** The leader takes the progress of a generation from its own members, from its first moment.

**Test.** `new_leader_ends_checkpoints`, in `coordinator/src/leader/workers.rs`.

**Cost.** None.
