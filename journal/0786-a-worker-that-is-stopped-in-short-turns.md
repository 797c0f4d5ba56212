# 0786: A worker that is stopped in short turns is found, and stays out

**How it showed.** A worker that ran for 2 ms in each 10 was relieved only after 13 to 17 s, and was called recovered while it was as slow as before (`slow_worker_keeps_its_share`).

**Cause.** The worker's 10 ms timer fell in step with its turns, and so was never late. Only its jobs showed the slowness, and only while it was busy. Without vnodes it looked well.

**Fix.** When jobs lose time that neither computing nor waiting for a processor explains, the engine's thread spins for 5 ms twice a second, and measures for how long it is stopped. It goes on until ten spins in a row are undisturbed. The lesser of the last two results is reported as time in which the process did not run. Waiting for a processor does not count, so a crowded machine makes no difference.

**Test.** `slow_worker_keeps_its_share`, in `worker/src/throttling.rs`.

**Cost.** 1% of a core on a worker whose jobs mostly wait, as for its disk. It needs Linux's `schedstat`. A worker that only shares its processor with others is judged by its jobs, as before.
