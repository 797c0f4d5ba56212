# 5366: A forked backfill of ranks is still quadratic

**The problem.** [5302](5302-two-cliffs-a-backfill-of-ranks-and-spellings-of-now.md) lets a backfill's steps grow, and was measured with 800,000 rows. With 1.2M, a step of `rank()` passes `--view-cpu-limit`, and the view is forked off before it is built.
`CREATE` then returns, and a query of the view waits until the fork has built it. The answers were right. Another view's writes and reads waited up to 3 s meanwhile.

These are the CPU-seconds of one worker with one thread, until the view could be read. Each is one run on a busy machine.

| `--memory` | With a limit of 60 s, so not forked | With the default limit |
| --- | ---: | ---: |
| 1GiB | 8 | over 65 |
| 8GiB | 6 | 27 |

6e37a777 is forked and slow there too, so nothing has become worse.

**The likely cause.** A fork's builder begins with small steps again. Each rewrites the whole state, so the next checkpoint finds that a row takes very much memory, and `rows_that_fit` keeps the steps small. The fork had 12,000 rows outstanding.
That was read from the code and the table above, and not shown. Little memory alone does not do it: 600,000 rows took 8 CPU-seconds with 256MiB, and 5 with 8GiB.

**It is not mended.** The bound on a step's memory needs a fixed part, as its time now has. A wrong estimate there would overrun `--memory`. The case is `forked_backfill_of_ranks_is_quadratic`.
