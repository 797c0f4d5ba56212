# 1002: A stop in the same log entry as a view's return

**How it showed.** A review suspected it, and a test of the leader confirmed it. A view had left a pool, and that pool was stuck in an older epoch. The view was sent back just then, and was stopped there for good, as dropped.

**Cause.** One log entry held both the new catalog and the stop. Each had been decided from the ledger before that entry, so the check of [0589](0589-a-view-returns-after-its-stop-is-lifted.md) saw no stop, and the warden saw no view.

**Fix.** A pool decides nothing in an entry that gives it back a view which has left it since its checkpoint.

**Test.** `a_view_is_not_stopped_as_dropped_by_the_entry_that_brings_it_back` in `coordinator`.

**Cost.** That pool's decisions come one log entry later.
