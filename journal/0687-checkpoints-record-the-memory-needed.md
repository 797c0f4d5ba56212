# 0687: Checkpoints record the memory that the state needs

**How it showed.** When a worker and the leader were lost together, a survivor with 128 MiB was given all state, and took over 700 MiB
(`new_leader_forgets_shortage`).

**Cause.** Only the leader knew how much memory the state needed, and a new one began from zero.

**Fix.** Each checkpoint records that figure, and a new leader begins from it.

**Test.** `new_leader_forgets_shortage`, in `coordinator/src/steer/failure.rs`.

**Cost.** `Checkpoint` has one more field.
