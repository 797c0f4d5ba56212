# 2560: A source's lag is a time and an epoch, and rides in the log

## The problem

`lag_ms` is the age of an epoch, and epochs go on while a source is down. Ten seconds after one value had stopped a PostgreSQL database, a subscriber was told that its rows were a few milliseconds old, and the status was `healthy`.
Only one gateway reads a source. All others must know its lag, also after that gateway has died and after every node has restarted.

## The options

These were reasoned, and only the last was built.

| Option | Why not |
| --- | --- |
| Each gateway reports its sources' lag, as it does their problems. | A dead gateway reports nothing, and nothing reads as no lag. It errs towards fresh. |
| The time of the last record or commit. | An idle source looks stalled. It also depends on the other system's clock. |
| The source seals an empty batch each second. | A quiet source would cause epochs and writes to the store. |
| The source says when it was last at its end, and gateways subtract that from the present. | Chosen. Silence of any kind makes the lag grow. |

## The design

A source takes a moment, asks where its end is, and tells of that moment once its sealed batches have reached that end. The moment is on the epochs' clock, as the last epoch's time plus the monotonic time since that was heard, which is never too late.
It goes out with the newest sealed epoch, and a message counts only what its own epoch has. So a reader or a pool that is behind is not credited with rows that it lacks.

The coordinator passes this on, and adds it to an epoch that it seals anyway, at most every 5 s, as a producer's position. No stored type changed, and backups have it for free. It also keeps the first such epoch of each table,
from which a new gateway knows without a round trip that the first copy is complete.

The lag is in a message's head, which each subscriber already had for itself. The rows are still encoded once.

A source is asked about once a second, so an idle one would show a sawtooth of up to 1.5 s. We report a lag under 2 s as 0. That is the one place where it errs towards fresh.
A table that has never been read counts from 1970. Counting from its creation would show a first copy as fresh for its first seconds, and an old store does not say when a table was created.

## Where PostgreSQL's log ends

We first meant to trust the stream's keepalives. They say how far the sender has read, and not how far there is to read, so a backlog would look like the end. The position comes from a query instead, before the inspection of the tables' definitions,
since a change of a definition alters rows without a message. The insert position is no use, as it includes what is not flushed. The flush position may stop at a page's end inside an open transaction's record, which the stream can't reach. `Slot::end` allows for that.

## Measurements

One run each, with two gateways and PostgreSQL 15 on one machine:

| Situation | `source_lag_ms` |
| --- | --- |
| idle, under an open transaction with 20,000 rows, and under 100 rows each 10 ms | 0 in all 303 samples |
| the sender frozen for 8 s | 8,156 |
| PostgreSQL stopped for 60 s | 60,120 and 60,134 on the two gateways, and 0 for a view without a source |
| the same, after all nodes were killed and restarted | 62,147 and 62,160 |

The coordinator wrote to the store 56 times in 20 s without a source, and 52 times with an idle one.
