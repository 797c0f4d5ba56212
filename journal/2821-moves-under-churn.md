# 2821: Moves under churn, with state on disk

## The problem

With six workers of 32 MiB, a bucket 20 ms away, and one worker replaced every 3 s, Courier's results were 6.8 s late on `ee39a249`. Its logs showed moves of 4 to 8 s. A crash called each off, so leavers piled up while joiners waited, and as few as four workers had all the state.

## What was wrong

1. **A flush started its vnode's chain afresh.** Small workers flush at nearly every checkpoint, so a joiner loaded its vnodes again in every round. Once the new owners have loaded their vnodes for the first time, a flush now only adds its run to the chain, and a copy drops what that run holds, as the owner does.
2. **A joiner counted as ready only when a survey of its disk found no run missing.** New runs come all the time. It is now enough that one download has got all that were missing. A download takes 24 MiB and not 8.
3. **A crash dismissed the joiners' vnodes.** They now keep them, and catch up when their next move begins.
4. **Nothing was rewritten or merged during a move.** With moves that follow each other, chains would grow without end. Only the vnodes that leave are now spared from rewriting, and only after that first load.
5. **A worker deleted the runs of the vnodes that it gave up**, although it is their likely successor. It now keeps them until it is told what to mirror.
6. **Emptying a vnode opened every table**, of about 5,000, and a restart tried every vnode in every spilled table. Both now go through the tables once.

No move for skew or for a route is made until 10 s after the store has kept a member waiting for 1.2 s. One is still made while results are late and the store is well, since skew may be why they are late.

## Measurements

These are single runs on four cores that compilers shared, at 93% to 98% busy, so they show little. The changes were not measured one by one.

| Build | Median freshness | Worst |
| --- | ---: | ---: |
| `ee39a249`, with link-time optimization, which the others lack | 1.2 s | 6.8 s |
| shared links, with 3, 6, and 1 for the whole of a move | 2.3 s | 13.2 s |
| `91ce6b2c`: all six for the whole of a move, and joiners that load during a recovery | 22 s | 38 s |
| as described above, with kernels | 1.9 s | 11.1 s |

Every answer was right. **The limit of 2 s is still missed, leavers still pile up, and no gain over `ee39a249` is shown. It may be a loss.** Loading after a crash took 0.6 to 1.5 s late in the last run, where it had taken about 0.35 s.
We suspect that shared links make successors unpack much that is not theirs, since the arrangement changes with every generation.

**The third row was our wrong guess.** We let a move begin while the survivors were catching up, so that joiners would not wait. A move was then always running, its chains were never rewritten, and successors needed up to 3.5 s to load beside four joiners.

A restart of everything with empty disks, with four workers of 64 MiB and 48 MiB in the store, cost 3.1 s on `91ce6b2c`, about as before.

## Far beyond the memory

Three workers of 64 MiB took Courier as fast as they could, with star joins and before the kernels. After 2.0M events they had 5.5 times their memory in state, and had spent 519 µs and written 3,700 bytes for each.
In memory `ee39a249` takes about 57 µs. So the aim of half the speed is missed by far. We ended that run early, its answers were not checked, and the machine was short of memory during it.
Its profile is flat. Each checkpoint rewrote about 8 MB of small tables, recent changes and descriptions of runs in order to flush 5 MB, and epochs had only a few thousand rows. With 1,365 vnodes on so small a worker, a run holds a few records of each of a hundred tables.

## Open questions

- Run the churn on idle cores, in turn with a like build of the start, and count the bytes that a successor reads and unpacks for each that it needs. If that is the cause, try links of 32 KiB that end with each successor's vnodes.
- A successor still loads all that was in memory before it computes. Loading that on demand would gain nothing with hashed keys, since one epoch touches most shards of the large tables.
- Runs that many vnodes share, as links now do, should be the cure for small workers: fewer descriptions, filters and reads.
- A restart with empty disks should fetch the runs' filters first. It was not tried with gigabytes on each worker.
