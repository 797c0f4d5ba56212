# 1409: A view was stopped just before its relief

**How it showed.** After the large epoch of [1408](1408-threads-that-flush-while-they-swap.md), one of its two views was stopped for keeping the worker full, in three runs of three. A second later the worker held half of its budget.

**Cause.** The ten seconds of patience had passed while the epoch was computed and saved. The stop then came with the third checkpoint, before the worker could free what that checkpoint allowed it to.

**Fix.** The worker must also stay full for 6 s after the third checkpoint. In two more runs no view was stopped.

**Test.** `slow_flush_stops_view_never_since_its_relief_is_waited_for`, in `coordinator/src/steer/warden.rs`.

**Cost.** Where checkpoints are slow, a view that does keep a worker full holds its producers back for up to 6 s longer.
