# 0685: A store that serves some members is not at fault

**How it showed.** One of two workers could not use the store, and was never given up (`storeless_worker_is_kept`, `one_of_two_workers_loses_store`).

**Cause.** Nobody was blamed whenever more than a third of the members waited for the store, however long that lasted.

**Fix.** They are given up after 15 s throughout which some other member was served promptly.

**Test.** `storeless_worker_is_kept`, in `coordinator/src/steer/storeless.rs`.

**Cost.** None.
