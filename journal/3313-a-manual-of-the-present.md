# 3313: A manual of the present

## The problem

Known issues were over half of the README. The page of benchmarks had figures from seven commits or more, all from before kernels, teams and steps, and over half of the changelog compared builds that nobody had been given.

## What to do with old figures

| Option | |
| --- | --- |
| Keep them, without their commits | They would pass for figures of an engine that did not produce them. |
| Measure all again | Most need 32 idle cores, and there was no time. |
| **Move them to the journal, and keep their commands in the manual** | Chosen. The manual says that they have no figure for this version. |

The price is that the manual gives no figure for many subscribers, for live queries or for spilling. [3310](3310-benchmarks-before-the-first-release.md) and [3312](3312-changes-before-the-first-release.md) have what was moved.
Nexmark and TPC-DS need only one core, so they were run again, on `66b202cc` at a load of up to 90. All answers were right. That machine was too busy for a comparison with the earlier CPU times.

## What was untrue

Every tested example passed, so we expected few errors. They were all in the prose around the examples, where a new feature had rewritten its own page and not the others. Trying the doubtful sentences showed these:

| The manual said | In fact |
| --- | --- |
| Comments are NULL in the system catalog, and `pg_policies` has no policies. | Both are there. |
| Single inserts manage ten a second. | One takes about 10 ms. |
| Of two rows for a key in one `INSERT .. SELECT`, any may win. | It is refused. |
| A column without a field is NULL. | It gets its default. |
| The page of differences lists every known one. | It lacked some twenty statements and types that are refused, such as `MERGE`, `PREPARE` and temporary tables. |

The page on stops never said how to resume a table. Resuming a subscription across 2,371 small epochs took 1.2 s on one busy core, which is now a known issue.

## Names in older pages

ARCHITECTURE.md had a column for the code's own names. The leader's `Crew` is a replica, a `section` is a vnode delta, and a `chain` is a checkpoint chain.

## Open questions

- Run the benchmarks that have no current figure.
- `DO`, `PARTITION BY`, `INHERITS` and a partial index are refused as syntax errors, and `CREATE TABLE (LIKE t)` as an unknown type. All should get 0A000.
- The manual's many thresholds were not compared with the code one by one.
