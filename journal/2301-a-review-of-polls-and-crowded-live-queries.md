# 2301: A review of polls and crowded live queries

An independent review tried to break [2060](2060-a-poll-outlasted-its-wait.md) and [2061](2061-a-live-query-was-ended-for-others.md). Both stay as they are.

**2060** was read, and its case was run. What a gateway remembers of a poller is only points in time, so it decides when she gets a snapshot and never which rows.
Pollers who follow the same and hold the same epoch share an entry, so on a full gateway one can get a snapshot sooner for the other's wait.
If the table of 32,768 entries is full, a poller with a short `wait_ms` and no room gets nothing until there is room or the workers have forgotten her changes, which takes a minute. We did not try that.

**2061** was compared with the version before it, on a gateway of 256 MiB and a loaded machine. Between 11 and 40 live queries of 6 to 8 MB followed a view of 30 MB that was being updated, and in some runs those that were ended came back at once.
Beside them ran a subscriber of another view, a small live query, and a new small live query every second.

| | before 2061 | with it |
| --- | --- | --- |
| The gateway's peak, which may be 456 MiB | 304 MiB | 334 MiB |
| Large queries that were left, of 11 that came back when ended | 5 or 6 | 7 to 10 |
| The longest wait of the other view's subscriber | 2.5 s | 3.8 s |
| The longest wait of the small query | 4.7 s | 9.1 s |
| The longest wait of a new small query for its snapshot | 10.1 s | 8.8 s |
| How long the large queries were behind after the last update | up to 15 s | up to 24 s, and once over 40 s |

We stopped watching that one run after 40 s. In seven further runs, four of them shorter, every query caught up. Large queries start afresh more often than before, so their subscribers get more snapshots.

**What still stands.** `SELECT count(*)` over that view was ended as too costly in four runs of six, and in two of six before 2061. A live query reads whole rows to start, so this one needs 30 MB if it has to start afresh, however small its result.
We take that for the cause, as in `rewrite_ends_large_live_queries`. No fix was tried. Reading only the columns that a query needs would be one.
