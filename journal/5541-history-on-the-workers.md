# 5541: One-off queries of history run on the workers

A gateway cuts a query at its lowest aggregate or top-N (`crates/scans`), and deals shares of the table's slices to the workers, which read them from the store. They touch no state and no epoch.
Any worker may decline any share, and the gateway then reads it itself. So a job needs no errors, no retries and no recovery, and an error is always the gateway's own.

| Option | Why, or why not |
| --- | --- |
| A temporary view | It has the dataflow's exchange, but its work would lie within epochs, where it delays every screen. |
| The workers' pool of threads, at its lowest urgency | A task there must end within milliseconds, and a reader's expression can't be cut into such pieces. |
| DataFusion | It has other types, errors and roundings than our views. |
| **Our operators, on threads with `SCHED_IDLE`** | The system takes the core away at once. On a busy machine they get no time, so the gateway waits 400 ms and goes on alone. |

An append-only table can have row security but no policies. A job applies that filter first, and gets only the visible rows of the keyed relations that it joins.

## The index

An index on a table with a retention is a chain of sorted *runs* in the store, each for one stretch of the log. A run is a function of the log, so no catalog or checkpoint lists it, and any gateway may write or delete one.
A query scans the stretches that no run covers. An index view on the workers would have kept the whole retention in their state.

## Figures

`taskset -c 0-3 scripts/bench-history --rows 10000000`, three times, on an idle AMD EPYC. Each cell has the least and the greatest median, in ms. DuckDB has the rows in its memory, and we read them from a store on the local disk.

| Query | Before (1fd02cfa) | After | DuckDB |
| --- | --- | --- | --- |
| By depot, 40 groups | 747 to 809 | 268 to 306 | 21 to 32 |
| By truck, 20,000 groups | 1,859 to 2,064 | 804 to 952 | 39 to 50 |
| By hour, as Grafana writes it | 4,238 to 4,667 | 193 to 198 | 36 to 44 |
| A percentile | 740 to 955 | 386 to 458 | 107 to 140 |
| `count(DISTINCT ..)` | 1,104 to 1,291 | 220 to 263 | 41 to 57 |
| A join and a sum | 597 to 700 | 259 to 281 | 14 to 27 |
| A filter | 436 to 482 | 109 to 124 | 12 to 15 |
| The top ten | 543 to 580 | 207 to 282 | 16 to 23 |
| The newest twenty | 10 to 11 | 12 to 18 | 3 |
| A truck's trail | 124 to 153 | 87 to 90 | 6 to 9 |
| The same by an index, which took 3.5 to 4 CPU-seconds | refused | 6 to 8 | |

A write reached its screen in 8 to 11 ms at the median, with and without scans, and in 22 ms at worst.

**The aim of three times DuckDB is missed, by a factor of up to eight.** Two things stand in the way:

- A slice is read and checked whole, whichever columns are wanted. That is the 90 ms of the trail, which alone is more than the aim allows. It takes a checksum for each column, or a cache of decoded columns.
- The operators are those of views, which keep exact sums and can take rows back.

Window functions, and aggregates of keyed tables, still run in the gateway.
