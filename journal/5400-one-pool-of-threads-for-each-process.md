# 5400: One pool of threads and one speed for each process

## The problem
On 300 cores ([5191](5191-300-cores-with-shared-threads-and-the-planner.md)) each of a worker's three teams had a pool of `--threads` threads. Each seat compared its own tasks' time on the clock with their CPU time, so the other teams' work looked like a slow processor. So did a timer that was late because the network's thread was busy.
In a third of the cases a stage's last member was busy with something else, and a worker of one thread ran one stage at a time.

## The design
- **One `Floor` decides for all engines.** Brief tasks go first, then a team that has nothing running, and then the oldest epoch. Tasks that come together are brief if their expected lengths add up to 4 ms, so the stages need not say anything.
- **Nothing is preempted.** An urgent task gets a spare thread, and the system shares the cores. We considered parking a long task at its next interruption point. It would keep its claims, so every waiter would have to lend it its urgency.
- **A fork keeps threads of its own**, since a thread can't take its low priority back. The floor gives it one, and as many as the teams leave unused.
- **Rayon is gone.** It only gave threads their sleep. Ours are handed one task each, and the first idle one is chosen, so the spare ones' heaps stay small.
- **Workers of one thread have a pool too.** Only the simulator and the library's own callers run tasks on the calling thread.
- **Speed is measured once.** Of the time that tasks waited for a processor, as much is excused as the process's other threads took. Waiting for a lane's lock is left out. Stolen time is not waiting in this sense, so it still counts. A late timer is excused as far as the process was using its cores.

Later experiments on 300 cores found that many of the old verdicts of slowness had been true: five machines in fifty lost most of their time. So this change removes false verdicts only, and **its gain has not been measured on many machines**.

## What holds a short stage back
Two workers of two threads, each on two cores, served five teams of `--forever` Courier at 20,000 events a second, for up to three minutes. That is the target's load for each core, with more teams for each thread. The machine was busy, and no fact had left its window yet.
A patch logged each stage's time from its start in the engine to its end, and its CPU time. The *wait* is the first, less the longer of its longest task and half of its CPU time. It leaves out the network thread's turn before and after.

| Stages under 2 ms of CPU time: the wait in ms | Mean | Median | 90% | 99% |
| --- | --- | --- | --- | --- |
| One pool, one run | 4.9 | 1.7 | 10.5 | 45 |
| With relays, fewer rounds and passing, three spans of 15 s | 4.9, 5.1, 4.5 | 1.8, 1.6, 1.5 | 11.4, 11.7, 9.8 | 51, 57, 47 |
| The same with short turns for the network and the spare threads | 5.4, 4.1, 3.9 | 2.0, 1.3, 1.4 | 10.7, 8.1, 7.8 | 59, 55, 48 |
| The same with the other threads at a niceness of 5 | 4.3, 3.6, 4.5 | 1.3, 1.0, 1.0 | 8.4, 7.6, 8.4 | 57, 47, 80 |

The build before the pool was not traced in this way.

- **Jobs take whole lanes.** Each must wait for the lane's longest task, and kept all others out meanwhile. A lane had 14 such rounds a second. A save now takes one round in place of three, lanes without sorted runs or loads are left alone, and the meter's pace goes by the process's free memory. That leaves 7 rounds. Brief tasks, and those of older epochs, pass a job while it waits anyway. **The waits above show no gain from this**, but relays came in between, and gave the jobs more to do.
- **A job of over half a second stopped all stages**, so that a stuck engine would be found. Now it only keeps new epochs from beginning.
- **The network's thread was always runnable**: it computed for 47% of the time and waited for 57%. A third of its work was zstd, which [relays](5262-relays-in-place-of-frequent-checkpoints.md) moved to other threads. It then computed for 19% and waited for 40%. With turns of 0.5 ms it waits 197, 214 and 226 µs for each, against 277, 247 and 288 (alternating spans of 8 s). Its share of the waiting hardly fell.
- **A low priority for the computing threads** helped the median a little more. We left it out, since the worker would give way to every other program too.

| What remains | Share of the short stages' waiting |
| --- | --- |
| Waits under 10 ms, mostly for a core | 41% |
| A longer stage of the same team ran meanwhile, and probably had the claims | 20% |
| Loading a successor's copies, which keeps a lane for 4 ms on average and up to 56 | 15% |
| Describing the changes for a relay, 6 ms a lane | 6% |
| The task itself stalled | 5% |
| Forgetting, and unknown | 14% |

Copies could be loaded a vnode at a time, with brief tasks in between. That is not built.
