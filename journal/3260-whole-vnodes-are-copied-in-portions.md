# 3260: Whole vnodes are copied in portions, between stages

## The problem

Among 300 workers each owns about 14 vnodes, so a vnode is a fourteenth of a worker's state. A chain is rewritten at least once in 128 checkpoints, so in nearly every checkpoint some member of a large team saves a vnode whole.
Its engine did that in one job, in which it also read through the recent changes of all its vnodes. All other members waited. On 300 workers, such pauses of 110 to 450 ms were on dozens of the slow epochs' critical paths.

To see it on one machine, a build for the purpose put all keys on 16 vnodes. One worker of 2 GiB got 4M Courier events at full speed, which were generated for 6,667 a second. That is one worker's share of ten minutes at 2M a second.

## The options

- **Chosen: copy one table after another, with stages in between.** A whole section was already a table's present contents, and then the inverses of its later changes. That holds for each table by itself, so neither the format nor the journals change. The recent changes are copied view by view, each with the floor that it has at that moment.
  A save has about 64 portions of at least 2 MiB. They run while no stage can. A worker that is never idle spreads them over a second, and one that is short of memory runs them at once. Flushes are divided in the same way.
- *Rejected on paper: rewriting less often.* A successor would load up to four times the vnode's size.
- *Rejected on paper: all members rewrite in the same checkpoints.* The pauses would be fewer, but as long, and still within the p99.
- *Rejected on paper: building the whole section over several checkpoints.* The worker would have to know of rewrites that span abandoned checkpoints.

The changes themselves are still described at once. All members do that at the same time, and it does not grow with age.

## Figures

These are the CPU times of the engine's jobs, from one run each, in a build without link-time optimization on a machine with a load of about 100. Each run was read when it was mostly done, and its first quarter is left out.

| | Before | After |
| --- | --- | --- |
| checkpoints | 206 | 176 |
| their jobs of over 100 ms | 77 | 7 |
| the three longest, ms | 719, 326, 295 | 162, 133, 130 |
| a usual portion, ms | | 3 |
| µs an event, of all nodes over the whole run | 125 | 122 |

The second build also prefetches while it reads recent changes, which was not timed by itself.
The price is that a checkpoint with a rewrite may be committed up to a second later, and a crash then replays that much more. That was not measured, and nor was the gain on many machines.

The state's random histories now run epochs between any two tables. The simulator's real engine has portions as small as its fuel.
Three workers of 256 MiB went through two kills and two joins, and the 150 views that were compared were DuckDB's.

## Open questions

- Adopting a flushed vnode took 70 to 200 ms, probably since it puts all its maps into the cache.
- A few portions took 70 to 130 ms. The cause is unknown: one large table, or a section that outgrows its allocation.
- Housekeeping took at most 53 ms here, but 100 to 900 ms on 300 workers. The suspects are netting a kernel's large logs ([3261](3261-what-an-event-costs-late-in-a-run.md)), and freeing the nodes that a team has lost.
