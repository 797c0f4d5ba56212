# 1506: A small worker keeps recent changes on its disk

**How it showed.** On a worker of 64 MiB, one who resumed after 11 s and 24 MB of changes got a snapshot (`small_worker_shortens_resuming`).

**Cause.** Recent changes were only in memory, in a fifth of it.

**Fix.** The epochs that leave a view's log for lack of memory go to files without names on the cache's disk (`dataflow/src/history/archive.rs` and `worker/src/cache/stash.rs`), until they are too old or the view has 64 MiB.
Each piece has a checksum in memory. One that is lost or spoiled gives a snapshot, as before. All are given up when the disk is full.
Only a thread of their own touches these files. The threads that compute wait for it for half a second in a row at most, and for a quarter of the time, and then do without.

A review of the first version found three faults. An epoch that had been recorded in several runs could be archived in part, and a subscriber missed the rest. A hung disk stopped a worker that had no other need of it.
And a spoiled piece was offered again, so that each attempt to resume was cut off in the middle of a message.

**Tests.** `small_worker_shortens_resuming` and the two after it in `dataflow/src/history/mod.rs`, and those in `stash.rs`.

**Cost.** Such a worker writes those changes once more. They take up to an eighth of the cache's free room, which the swap file then lacks, and their list takes up to a twentieth of `--memory`.

**What still stands.** These files are in no checkpoint. So they go when the worker restarts or its vnodes change, and a worker keeps none if their list would be too long (`restart_shortens_resuming`).
To follow their vnodes they would have to be objects in the store, which an heir reads on demand. That has not been tried.
