# 4157: A crowded machine hid a worker that was being stopped

**Found by.** The case `slow_worker_stays_while_results_are_fresh`.

**How it showed.** A worker that ran 2 ms in each 10 kept all its vnodes, in three of seven runs on a busy machine.

**Cause.** We printed its reports. Its timer had lost only 20 to 50% of the time, since a stop of 8 ms is hardly more than a timer's jitter. The spin that measures short stops was never made.
It is made once the jobs have lost time that no wait for a processor explains, and all of the thread's waits were set against the jobs, also those between them. When a spin was made at last, it gave 48 to 62%, because the waits diluted it.

**A wrong guess.** [2282](2282-why-each-known-issue-is-open.md) blamed the leader for not bearing some good reports.

**Fix.** A thread that waits long for a processor spins every 1.5 s in any case. The stopped share is of the time in which it did not wait. The leader gets that share by itself, and needs three seconds of it, not seven, since no crowded machine explains it.

**Cost.** Up to 0.7% of a core for each seat on a crowded machine. Heartbeats have a new field.

**Tests.** `a_crowded_machine_does_not_hide_that_a_worker_is_stopped` and `a_worker_that_is_being_stopped_is_found_in_three_seconds_although_results_are_fresh`. The case judges speed, so CI leaves it out.
