# 5370: Shared threads and long epochs under faults

## The problem
Users get a thread for each core, but most scenarios of the audit, and all of the promise check's that the suite runs, gave a worker one. So the races of [5200](5200-any-thread-takes-any-task.md) had hardly met a fault.

## What we ran
Workers had 2, 3, 5, 6 or 12 threads, often mixed, on a machine with a load of 100 to 200. There were 13 scenarios of the audit, 16 of the promise check and 22 cases. Courier also ran with kills, pauses, joins and leaves, against its oracle.
No answer was wrong, and no node panicked. `FRESHET_THREADS` now sets the threads in all three rigs, and the suite repeats five scenarios with five.

## What we found
**An answer could deadlock a stage that is short of memory.** We found this by reading, and did not reach it with real workers. The engine's thread locked the lanes in order, and kept them while it waited for the next.
A task that has a whole lane keeps it locked while it waits for the turn. The task that has the turn may share an earlier lane, which it must lock to give its tables back. The engine's thread now lets go of all lanes after 200 ms.
Our tries failed because the greedy view was forked off first, or because no stage outgrew its room.

**Two workers of 12 threads and 48 MiB were silent by turns for over 150 s.** This happened in one of three such runs of `stopped_table`. Each was loading the other's vnodes while it swapped, and was given up before it had finished.
The one stack that we got showed the thread that sends heartbeats filing the sections of a batch of links, without a pause. With one thread it pauses for each link, and now it does so with several too.
The batch was also sized by all of `--threads`, although a small worker starts fewer. Now one thread unpacks for each 64 MiB of the budget. One run with both changes had no silence, but the fault was too rare for that to prove anything. Its peak was still 290 MiB.

**Small workers of several threads still swap too much.** This is older than the shared threads, and is among the known issues.

| | 6e37a777 | With shared threads |
| --- | --- | --- |
| `stopped_table`, 48 MiB and up to 12 threads: the highest peak, MiB | 313 | 307, 283, 308, and once under 248 |
| `statement_between_steps_changes_answer`, 32 MiB and 5 threads, s | 48, 66, 62, 63 | 105, 60, 90, 99, 46, 42 |

With one thread that case takes 19 s. With five, the heartbeats' thread is mostly in `Captured::upload`, faulting on the chains. In the run of 105 s the sink was late, which fails the case. Workers were given up in several of the new build's runs, and in none of the old one's. So the new build may be worse, but the runs are few and the machine was busy.
The spare threads have heaps that `threads_within` does not count, and stages now overlap. We had no time to try either cause.

## The flood that outruns a fork
The simulator's flood fails on 8 of the seeds 0 to 199 at 6e37a777, and on 6 with the new epochs. Seeds 4, 7, 10 and 37 fail in both, with lags of 42 to 53 s. So the new epochs did not cause it.
A fork gets a ration only once it is 3 s behind. In seed 7, the input of the first ten seconds took it 45 s. The spare draw in the scenario keeps all named seeds' runs, and with them four flood seeds that pass. The fault is now a known issue, and `freshet-sim --flood` shows it.

## The rest
- The test of a large fixed cost had its bound widened from 220 to 120 ms. The interval there is 136 ms, since equal epochs leave the fixed share at its presumed 40%, where it is 78%. The model's best with the true share is near 180 ms, and has 8% less lag. The bound is now 130 to 200.
- `storm_on_hub_grid` went with its route. `storm_on_hubs` has the same faults on the route that remains.
- A lone write was seen after 24, 17 and 17 ms at the median, against 24, 20 and 18 in 8af3d21d. The first after a flood took 15 to 37 ms, against 19 to 58. An earlier run of a less optimized build had 98 and 136 ms there.
- A thread that waits for a lane's lock counts that as time in which it was slow. A hot key with many reads did not get its worker found slow, so we left it.
