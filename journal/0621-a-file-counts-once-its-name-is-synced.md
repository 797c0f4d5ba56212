# 0621: A file counts only once its name is synced

**How it showed.** Every fsync of the folder `log` failed, and 20 of 20 batches were acknowledged (`failed_fsync_is_acknowledged`).

**Cause.** The retry found the file of the failed attempt, and took it for durable. A new folder whose own name had not been synced went the same way.

**Fix.** The store has its own writer for directories, `Directory`. It syncs the folder also before it answers that a file exists, and each process syncs a
folder's name before it first writes there. Its listings delete the drafts that killed writers have left.

**Test.** `failed_fsync_is_acknowledged` in `store/src/directory.rs`.

**Cost.** A create that loses takes one more fsync.
