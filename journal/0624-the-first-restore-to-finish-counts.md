# 0624: The first restore to finish counts

**How it showed.** A stalled restore was run again, and the cluster was started. The first one then replaced its snapshot and identity
(`second_restore_overwrites_cluster`).

**Cause.** Each attempt drew its own identity, and wrote that and the snapshot unconditionally.

**Fix.** The identity is drawn when the store is claimed, so all attempts write the same one. The snapshot always has the number 1, and is made by a conditional
create. An attempt that loses fails, and says why.

**Test.** `second_restore_overwrites_cluster` in `coordinator/src/log/tests.rs`.

**Cost.** The format of `Identity` changed.
