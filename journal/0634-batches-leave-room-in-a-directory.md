# 0634: Batches leave room in a directory

**How it showed.** A store on a full file system stayed full, although its table had a retention of 20 s, and `DROP TABLE` got 503.

**Cause.** Segments become garbage only through log entries, checkpoints and pages of history, and none of those could be written.

**Fix.** A segment is not written if it would leave less than 64 MiB free, or a quarter of a smaller file system. Producers are held back meanwhile, and the status
says why.

**Test.** `batches_leave_room_for_what_frees_space` in `store/src/directory.rs` covers the limit. By hand, a full file system of 16 MB took batches
again after two minutes, which is when an idle cluster's last segments are old enough to be collected.

**Cost.** That much space is not used for batches, and each segment takes one more system call. The reserve does not help if something else fills the file system.
