# 4600: What the fixes cost in speed, availability and formats

## Speed

f4be3051 and bcc6a026 ran alternately, three times each, on 32 idle cores of an AMD EPYC. Both were built without link-time optimization, the store was a directory, and all answers that were checked were right.

    workloads/courier/generate --seed 8201 --views-seed 8202 --events 1000000 --out a
    bench="freshet bench --spawn --workers 4 --rate max"
    $bench --events 40M --seed 8203
    $bench --workload a --oracle workloads/oracle --verify-views 20 --step 50000
    scripts/bench-statements

| | f4be3051 | bcc6a026 |
| --- | --- | --- |
| Tidewater, CPU µs an event in all nodes | 1.19, 0.97, 0.91 | 1.01, 1.00, 0.96 |
| Courier, the same | 28.2, 32.5, 34.2 | 33.9, 30.7, 31.0 |
| Of that, in the gateways | 0.6, 0.7, 0.7 | 1.1, 1.2, 1.1 |
| `INSERT` of one row from one connection, ms | 8.7, 9.1, 10.3 | 10.7, 10.8, 11.3 |
| The same from 64 connections | 23.2, 25.9, 26.4 | 26.5, 27.9, 27.7 |
| `UPDATE` of one row by its key | 6.4, 6.7, 7.8 | 7.7, 9.0, 8.1 |
| `SELECT` of one row by its key | 0.49, 0.49, 0.54 | 0.49, 0.51, 0.50 |
| The same from 64 connections | 1.35, 1.50, 1.54 | 1.56, 1.53, 1.55 |

The cost of an event is within the spread of the runs, although Courier's gateways take more. A small write from one connection takes about a fifth longer, and from 64 about 7% longer. We have not traced that to one fix.
An earlier series on the day, with other seeds, gave the same picture. The only later change to the product is in the sinks to PostgreSQL ([4461](4461-a-column-was-replaced-behind-a-view.md)). Sinks, sources and a store in a bucket were not timed.

## Availability

Each fix's page has its own cost. These are the ones that most users can meet.

- A gateway that no leader vouches for within 10 s refuses statements, polls and new subscriptions. A query waits for views that are behind an answered statement, for up to 60 s.
- Transactions fail with 40001, 55000 or 23505 in more cases, which [the reference](../docs/reference/transactions.md) lists. A transaction's first read of a view over `now()` waits for the next epoch.
- A subscriber gets a snapshot wherever the gateway can't be sure of the rows that she holds, as across an upgrade or with other claims.
- A sink waits, and names the cause, where it used to write what could lose a row. The fork of a view with a sink skips no epochs, so it holds producers back sooner.
- A named producer fails with `seq_taken` or `in_doubt` where it used to guess.

## Formats

Stores have format 4. `freshet upgrade` imports formats 2 and 3, and CI opens recorded stores of those and a recorded backup of format 4. A sink's receipt in PostgreSQL has a new optional field. Clients send parameters that earlier gateways refuse, so they are upgraded last.
