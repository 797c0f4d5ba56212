# 0224: Credit for the rows that an epoch reads

**Problem.** A stop can lose what a view covered, so a view that is merely busy must not be stopped. But only a star join's replay had credit
that was worth anything. An ordinary join's replay, a large key on disk, a large batch and a flood could each get a view stopped.
At the same time, a runaway made other views 3.2 to 3.6 s late on a quiet machine and over 5 s on a busy one.

| Option | Outcome |
| --- | --- |
| More credit for every input row, given at the start | Not built. At 100 µs a row, one poisonous row in a batch of a million could run for 100 s. |
| Credit in proportion to an operator's state | It was so for joins, at 0.5 µs a row. More would let a join with much state explode for minutes. |
| **Credit for rows as they are read, which covers only the time that they really took** | Chosen. |

A join says which stored rows it reads for the first time, and it is exploding once it mostly reads the same rows again. A window function says how many rows it is about to
recompute, because it emits none until it is done. With honest work covered, the limit could go down from 3 s to 2 s.

A receiver can't tell which of its records a runaway made, so it has credit for all. A first version therefore let a series of ten million rows
through, and other views were 6.1 s late. A value of 45 kB that was copied 10,000 times was stopped only while it was being stored, after 4.7 s.
Now the sender is charged at once with its share of what storing will cost.

These are the seconds for which an unrelated view was late. Each is one run, at a load average between 35 and 80.

| The runaway | Before | After |
| --- | --- | --- |
| A value of 400 kB, copied 10,000 times | 2.8 | 1.1 |
| A value of 45 kB, likewise | | 1.0 |
| A series of ten million rows | | 0.5 |
| A join with an inequality | 3.4 ([0220](0220-a-way-past-every-epoch.md)) | 2.3 |
| One poisonous row | | 2.1 |
| One poisonous row in a batch of a million | | 3.1 |
| One poisonous row under three different views | | 6.3 |

The last is still over 5 s. A lower limit for the replay of an epoch that has already stopped a view would mend it. We did not build that,
because it would stop a view that takes a second only for its neighbour's fault.

## A flood into a costly view

A hundred producers sent batches of 200 rows to a view that takes about a millisecond for each row, on two workers. It was stopped.

| Option | Outcome |
| --- | --- |
| Keep the admission window at its least until every view has shown its speed | Kept. It saved a new view, but not one that had had a trickle of rows before. |
| Also limit an epoch to half a second of the costliest view's time | Built and dropped: the view was still stopped. A small epoch goes to one thread, and a worker reports a view's cost only between jobs. |
| The same, with the cost summed over all workers | Not built. A view whose cost comes from time and not from rows would shrink the epochs without end. |
| **Let a view that has finished a slow epoch take twice as much for each row, up to four times the limit** | Chosen, with the first. Neither view was stopped, and an unrelated one was 7.5 s late. |

## A worker that stays full

The largest view was stopped after 10 s of full memory or disk. But an idle pool took a checkpoint only every 10 s, and a cancelled replan gives
its disk back at the second. Flushing one very large epoch can take longer than 10 s too. Now a full worker gets checkpoints at the usual interval, and
the time starts again whenever its memory or its state has shrunk by a hundredth. The first version counted from the lowest figure seen.
That was taken while the large epoch was still growing, so a view of a million row numbers was stopped just after it had given the right answer. Growth now starts the time again too.

Nexmark q20 with subscribers on a worker of 32 MiB was still stopped once after that change. Reading the code showed one way: a worker names no view while
a snapshot holds its memory, but the time ran on, so a view could be stopped the moment that the read ended. The time now runs only while a view is named.
