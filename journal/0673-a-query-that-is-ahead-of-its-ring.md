# 0673: A live query that is ahead of its ring

**How it showed.** A gateway exited when a live query started just as a view's new pool had built it (`moving_view_crashes_gateway`).

**Cause.** The query's rows were read at an epoch that the view's ring had not reached, and taking the changes in between tripped the ring's
assertion.

**Fix.** `source_epochs` waits until the ring's head reaches the epoch. That wait came with the paging of large epochs, which leaves a ring behind in
the same way, and had no test.

**Test.** `moving_view_crashes_gateway`, in `delivery/tests/it/streams.rs`, starts a live query while the ring is held back.

**Cost.** None.
