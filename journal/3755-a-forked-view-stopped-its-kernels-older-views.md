# 3755: A new view that was forked off stopped the older views of its kernel

**Found by.** An independent test, with the case `fork_of_new_view_stops_older_views`.

**How it showed.** A new view over a retention began to spin just before a catalog moved it to the older views' kernel. It was forked off, and all of them were stopped.

**Cause.** The parent replayed the epochs before that catalog without the view, and so without the dimension that only it looked up. Under the next catalog the shared kernel read that dimension, which had missed epochs, and all the kernel's views counted as needing it.

**Fix.** A kernel does without a dimension that has lapsed, if only stopped views look it up. If a running view does, only that view is stopped.

Keeping the dimensions of stopped views up to date would also have worked, but one of them may be what the view was stopped for.

**Cost.** None.

**Tests.** `fork_of_new_view_stops_older_views_no_more`, in `crates/sharing/tests/it/retentions.rs`.
