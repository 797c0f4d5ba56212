# 0686: A lagging pool takes new workers

**How it showed.** After a crash in a pool that was far behind, the survivor worked off the whole backlog alone while two workers waited to join
(`lagging_pool_takes_no_workers`).

**Cause.** A pool makes no planned move until its new generation has caught up, and that meant reaching the newest sealed epoch.

**Fix.** A pool without backpressure has caught up once it has passed the epochs that its previous generation was sent.

**Test.** `lagging_pool_takes_no_workers`, in `coordinator/src/steer/mod.rs`.

**Cost.** Such a pool is called `overloaded`, and no longer `recovering`, for the rest of its backlog.
