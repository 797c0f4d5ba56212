# 1027: Checkpoints filled the store for good

**How it showed.** A view that is much larger than its input filled a directory store. `DROP TABLE` was accepted, but four minutes later no byte was free, and the cluster was `unavailable`.

**Cause.** There were three.

- Only batches left room ([0634](0634-batches-leave-room-in-a-directory.md)). Checkpoints took it, until not even a log entry fitted.
- Space is freed only after a checkpoint that follows the `DROP`. None was ordered while the earlier one waited for room.
- That checkpoint would still have had the dropped view's recent changes, which are as large as its new rows.

**Fix.** An object of a checkpoint leaves a quarter of the reserve free, and as much again as its own size, up to three quarters. If the store has kept a member waiting for 5 s, and the catalog has changed since the
checkpoint's epoch, the leader orders a later one. Workers then give up the earlier upload, and any running merge. Where a thread has over 256 KiB of a dropped view's changes, a checkpoint records only that they are missing.

**Tests.** `checkpoint_fills_store` in `store/src/directory.rs`, `checkpoint_fills_store_until_its_view_is_dropped` in `coordinator/src/steer/tests_of_room.rs`, and
`checkpoint_fills_store_with_changes_of_a_dropped_view` in `dataflow/src/history/mod.rs`.

By hand, a file system of 128 MB was over two thirds free again 80 s after the `DROP`, and after 68 s with three workers that spill. One that a table with a retention of 20 s had filled took 45 s, without any help.

**Cost.** Checkpoints can't use the last 16 to 48 MiB of a directory. If a vnode moves just after a busy view is dropped, a subscriber who is behind does not get that view's last deltas.
