# 1262: The owner of a hot key is not slow because the machine is crowded

**How it showed.** Three workers shared one core with four busy loops, and a view had three hot keys. In three runs of three, the busiest worker was relieved as slow within seven seconds. Its heir was no faster.

**Cause.** A worker's pace is how far its jobs are drawn out. The workers that waited for the hot key had only short jobs, which the kernel does not preempt, so they seemed 7 to 23 times faster. The comparison with the median had this flaw already. That with the fastest, from 1127, needs only one such worker.

**Fix.** A member that waits for its peers at two heartbeats in a row, and has lately had to wait for a processor, has a thread compute for 15 ms. Its pace counts as no better than that thread's. A worker whose own machine is the only crowded one is relieved as before.

**Test.** `a_worker_that_waits_on_a_crowded_machine_is_no_faster_than_the_owner_of_a_hot_key`, in `worker/src/crowding.rs`. The run above depends on the scheduler, and is no test.

**Cost.** Up to 15 ms of CPU time every 2 s, on a waiting member of a crowded machine. A worker without vnodes does not measure this.
