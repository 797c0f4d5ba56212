# 1153: A trial is overload

Case: `promises.flood_is_called_recovering`.

**How it showed.** A flood made epochs fail for lack of memory, and the status said `recovering` for as long as it lasted, though no node had failed.

**Cause.** Each trial begins a generation, and every generation that began with a rollback counted as a recovery.

**Fix.** A generation that begins a trial with the same members is `overloaded` until it has caught up, unless the pool was recovering already.

**Test.** `flood_is_called_recovering` in `coordinator`.

**Cost.** None. The rollbacks themselves remain.
