# 5521: What a fault costs with relays

All runs shared a machine with a load of 60 to 150 on 32 cores, and each figure is from one run. Trust the bytes more than the times.

## Recovery
`recovery.py`, with three workers of one thread at 3,000 events a second, which kept them 40% to 50% busy. Our copy of it also sends during the rejoin, and has threads and machines. The figures are the worst freshness, in seconds.

| | 0.4 GiB | 2.5 GiB | Four workers of two threads and 0.9 GiB, on six crowded cores |
| --- | --- | --- | --- |
| A kill | 0.87, 1.08 | 1.42, 2.27 | 1.37 |
| A leave | 0.69 | 1.09 | 1.77 |
| A freeze | 1.58 | 5.55 | |
| A machine's two workers | | | 2.36 |
| A join | 0.54, 0.78, 1.48, 1.41 | 2.20, 2.60, 2.27, 2.18 | 2.06, 2.64, 4.19 |
| After a kill, until results stayed under 1 s | 0.66, 1.08 | 1.56, 2.87 | 1.29 |
| Copies, of the worker's own state | 81% to 147% | 79% to 98% | 110% to 143% |

Without successors a kill at 2.6 GiB had cost 24 s. Results no longer stay late while new copies are made.
A first run at 3 GiB was lost, since the script's events ran out just short of that size.

- **A killed process keeps its sockets until the kernel has freed its memory.** At 7 GB that took 0.46 s, and once longer than the second after which a silent worker is given up. That is the whole difference between the two kills.
- **The machine's workers were given up in two steps**, 0.3 s apart, and both generations resumed. That is the order of events which [5520](5520-a-review-of-relays.md) had to mend.
- **Each joiner stalled for 2 s**, a few seconds after its join, and for 3 s when it took over in the freeze. We first suspected a merge of links, and then the kernel's compaction of memory. A profile showed `History::merge`.

## What changed since those runs
- **A new owner passes over the recent changes that have aged.** Only a whole section said what had aged, so a joiner merged all changes since each chain began, which grow with the state. Now any section with changes says it, and older ones are not even copied.
- **A team relays while a joiner loads.** It had written a checkpoint every second for the 70 s of a join, and then merged 70 MB of short links on each worker.
- **A move pauses only two checkpoints after the last relay.** By the code, one whose new owners had copies could pause for a checkpoint with 30 s of tails. Such a checkpoint's time also counted as what a move would cost, so the planner would have made none. A relay's time counts in its place.
- **Copies grow in the time of idle threads.** A worker of several threads nearly always has a task running, so it counted as fully busy, and made its copies at an eighth of the rate. This follows from the code, and was not timed.
- **A worker whose operator can't be interrupted saves its tails before it restarts.** Otherwise the fork of that view sends its whole team back to the store. That happened in two of the three runs of [5191](5191-300-cores-with-shared-threads-and-the-planner.md). The save before a fork now sums, on all threads. With 300 MB of state it took 0.5 s.

One run followed these changes, at 0.8 GiB and 1,500 events a second. A kill cost 1.20 s, and the join 0.81 s, with no stall of the joiner. **It was not repeated at 2.5 GiB**, so it does not prove that the stall is gone there.
State beyond memory was not measured. Our script's old workers left before its small ones had connected, and those then rightly refused state that was not on disk.

## The simulator
Four seeds of forks with sinks ended with "the cluster does not recover": 760013301, 920005801 and 940010301 with `--forks --changes`, and 950011701 with `--forks --sinks`. None of them had a single relay, and the first also fails at d3e48a0e. In three, all teams were healthy and the simulated client had not finished. We did not find out why.

## Bytes and CPU time
Courier's `--forever` ran for 400 s at 5,000 events a second on three workers of two threads. The builds of a pair ran at the same time. The figures are the workers', for each event, from 300 s to 390 s unless they say otherwise.

| | 8af3d21d | Relays, with zstd's level 1 | Copies without relays, 120 s to 330 s | Relays with level -4, 120 s to 330 s |
| --- | --- | --- | --- | --- |
| Bytes written to the store | 1,950 | 566 | 1,350 | 447 |
| Bytes relayed | | 1,340 | | 1,280 |
| Bytes read from the store | 39 | 330 | 1,810 | 720 |
| CPU time, µs | | | 338 | 319 |

**That is 29% of 8af3d21d's bytes, and not a quarter.** A flood of plain Courier wrote 170 to 236 bytes an event, where the study of 8af3d21d has 471 to 640.
From 120 s to 330 s, relays of level 1 took about 1,080 bytes. So workers send about 1,500 bytes where copies alone sent 1,350, and receive about as much as before. The first pair's builds differ in too much else to compare their CPU times.

Of the sums' bytes, 28% are the views' recent changes, and 4% are removals of keys. Sorting the records saved 2%, zstd's level 3 saved 6%, and level 6 saved 13%. None was worth its CPU time.

## The store's requests
The statuses of a run on 45 workers of six threads, without relays or twins, give these counts at 1.07M events a second. The gateways' figure is six times that of the one which was asked.

| In a second | Reads | Writes |
| --- | --- | --- |
| Workers | 780 | 50 |
| Gateways | 0 | 240 |
| The leader | 280 | 10 |

Twice that is 2,100 reads and 600 writes, where S3 gives one prefix 5,500 and 3,500. The estimate of [5263](5263-the-stores-requests.md)'s study was three to four times too high, since epochs are longer under load. A new bucket at Google allows 1,000 writes and deletes, which the target would pass by a fifth until the bucket has scaled.
**So the names are still not spread.** That needs a new kind of key, which the collector has to judge together with the old one, and no bucket was at hand to show a gain.

## What stands in the way
- **Copies are not packed where a team has few threads.** A thread unpacks about 150 MB of sections a second, so only that much can wait for a fault.
- **A view that runs a worker out of memory, or the loss of two machines, sends the team back to the store.** We designed a generation that resumes only to save its tails before the stop. We left it, because a stop's onset rests on what the failed generation had shown, and that evidence would have to outlive it.
