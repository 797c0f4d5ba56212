# 1125: A pool that is far behind steps back for a joiner

**How it showed.** After 0686, joiners still waited for 41 s or more (`lagging_pool_takes_no_workers`).

**Cause.** A move waited for the catch-up after the last crash, and then for a checkpoint of all the epochs that had been dispatched. That was about 190 costly epochs, on the very workers that needed help.

**Fix.** If a pool without backpressure is over 10 s behind, a move with a joiner begins even during a catch-up. It takes effect as soon as the joiner has loaded its vnodes, from the last checkpoint. Each name gets this once between two checkpoints, so a joiner that keeps failing can't undo all progress.

**Test.** `lagging_pool_takes_no_workers_until_its_dispatched_epochs_are_done`, in `coordinator/src/steer/mod.rs`.

**Cost.** The epochs since the last checkpoint, up to 64 of them, are computed again, and the pool's results stand still meanwhile.
