# 5340: An index is sorted in each of its vnodes

**Problem.** An index kept the rows of each value of its first column apart, under a hash. So a range, an order or a prefix of that column scanned the table. A live next page took 3.4 s on a million rows, since the gateway also kept every row until it could test the comparison of rows.

## Where the order comes from
| option | outcome |
| --- | --- |
| Partition by ranges of the first column | Not built. A page would go to one worker, but ranges must be split as they grow, and a rising key such as a time puts all writes on one worker. |
| Sort each of the 4,096 vnodes | Not built. A page would seek 4,096 times, and read as many blocks once the index is on disk. |
| **Hash the first column over 256 vnodes, and keep each vnode's rows in one sorted sequence** | Chosen. The state already had such sequences, for a key with many rows. A listed value still goes to one vnode, and anything else merges 256 sequences with a heap. |

A stored index of an earlier format keeps its layout, which is also that of a view with a key. Its placement tells the two apart.

The conditions that workers test on bytes got a third form, a choice among lists of conditions. It covers a comparison of rows, the same written out with `OR`, `<>`, and an `OR` of two columns. The range that is read is the hull of the alternatives' ranges over all columns of the index, so a next page begins at its very row.
A policy's conditions do not get that form, since the rules that keep a reader's timing away from hidden rows reason only about lists and ranges.

`min` and `max` are the first row of an order. A live one keeps a window only if an index has that order. Otherwise a queue whose least value keeps leaving would scan the table every 17 rows.

A join reads the side that a lookup finds first, and looks its values up in the other side.

## Numbers
`scripts/bench-application reads`, with a million rows and two workers, on four cores of a machine with a load of 40 on 32 cores. Times are medians of nine in milliseconds, by PostgreSQL's protocol and live. They are from one run each.

| query | before | after | workers' CPU for each, before and after |
| --- | --- | --- | --- |
| first page | 81; 214 | 7.8; 40 | 91; 7.8 |
| next page | 121; 3,392 | 6.2; 6.9 | 218; 4.4 |
| range | 37; 153 | 6.6; 9.2 | 47; 1.1 |
| prefix | 332; 4,904 | 7.0; 7.8 | 293; 0.7 |
| `max` | 153; 525 | 11.5; 8.6 | 66; 1.5 |
| join from one row | 228 | 9.2 | 99; 0.6 |
| equality | 1.4; 3.2 | 4.1; 9.6 | 0.7; 0.4 |

The run after the change shared its cores with tests, which the equality shows: its CPU time has not risen. Loading the rows with two indexes took 3.6 CPU-seconds before, and 3.2 after.

## What it costs
An index is on at most 256 threads. A page of the order of an index with a rare other condition reads 1 MiB on each thread before it gives way to a scan. An `OFFSET` of 100,000 still scans.
