# 0214: Changes among 1,200 views

**Question.** Does altering or replacing something hold up the views that it has nothing to do with?

`scripts/bench-changes` ran once beside `freshet bench --rate 20k --duration 130s`, on four workers of one thread. The machine had 28 cores and a
load average of 56 to 59 from other work. The tables held 0.6 to 1.4 million events when the statements ran. "Bystander" is the greatest age that the
epoch of an unrelated view's subscriber reached, during the statement and for two seconds after it.

| statement | took | bystander |
| --- | --- | --- |
| none | | 0.15 s |
| `ADD COLUMN`, `DROP COLUMN` | 0.05 s, 0.13 s | 0.18 s |
| `RENAME` of `visits`, which hundreds of views read | 0.15 s | 0.17 s |
| `RENAME` of a materialized view with two readers | 0.07 s | 0.15 s |
| `SET (retention)` | 0.07 s | 0.29 s |
| replace a view without readers | 1.62 s | 0.24 s |
| replace a view with two readers | 1.35 s | 0.23 s |
| replace `visits`, and so all that read it | 1.66 s | 0.24 s |
| a bad row, until the status shows its view as failing | 1.01 s | 0.16 s |
| `TRUNCATE` of a small table, until the status shows that view well again | 1.07 s | 0.22 s |
| `SELECT * FROM pings LIMIT 5` | 0.01 s | 0.21 s |
| a `GROUP BY` over all of `pings` | 0.13 s | 0.16 s |

The benchmark's worst freshness was 354 ms, and all 1,200 answers were right at the end. None of its 100 subscriptions ended, and they got 44 snapshots.

A replacement is a build, so its time grows with what the tables retain. This run says nothing about a history of hours.
