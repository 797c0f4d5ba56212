# 1510: A worker never left while the store was away

**How it showed.** The store's directory was taken away, and a worker got SIGTERM. It was still there after 70 s (`leave_without_store_never_ends`).

**Cause.** A worker that hears from no leader goes after 5 s. This one heard from a leader that could write no entry, and so could neither move its vnodes nor dismiss it.

**Fix.** A leader that has written no entry for 15 s dismisses all workers that are leaving.

**Test.** `leave_without_store_never_ends` in `coordinator/src/leader/mod.rs`.

**Cost.** When the store is back, such a leave is recovered from as a crash.
