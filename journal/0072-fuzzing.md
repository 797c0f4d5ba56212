# 0072: Fuzzing against PostgreSQL, and against damage

**Problem.** Sharing, builds, retractions and recovery meet in more ways than anybody can write cases for.

    cargo run --release -p freshet-fuzz -- queries --seed 300000 --seeds 6850 --threads 8 --seconds 900
    cargo run --release -p freshet-fuzz -- expressions --seconds 100
    cargo run --release -p freshet-fuzz -- decoders --seconds 600

A finding is replayed with `--seed N --seeds 1`, as long as the generator is the same. The crate's tests are a short run of each.

## Queries
A seed makes tables, writes, about 22 views that come and go, and checkpoints, moves and crashes on up to five in-process
workers. Every view's types, rows, key and failure are compared with PostgreSQL 15 at every epoch.

SQL does not say on which rows an expression is evaluated, so random failing expressions would have no right answer.
Ordinary expressions here never fail, and any failure of ours is a finding. A failing one stands only where both systems
must evaluate it. Queries are text with marks around the parts that can be replaced, which is enough to shrink them.

At f01c916, in under 12 minutes on 8 threads of a shared machine:

| | |
| --- | --- |
| materialized views | 153,745 |
| answers compared: with rows, empty, failed | 639,003, 535,776, 57,374 |
| **findings** | **0** |
| answers skipped, because a checkpoint had passed their epoch | 6,154 |
| of those views, dropped from the comparison because PostgreSQL could not run them | 513 |
| other queries refused: by PostgreSQL, by us (a subquery over both sides of a `FULL JOIN`) | 3,335, 157 |

The run before it, 156,869 queries on other seeds, still found the last bug below. More runs will find more.

| bug | fixed in |
| --- | --- |
| A window whose only use was folded away had no calls, and panicked | e7560e9 |
| Two names for one column were one key in grouping sets: wrong rows | 79f4c53 |
| A subquery that guarded a division by another ran after it: a false failure | 303ae5b |
| `mode()` counted `1 day` and `24 hours` apart: wrong rows | f01c916 |
| Two valid queries were refused | 2d6e2cf, c96275c |

**Wrong guesses.**
- We put the grouping sets down to a bug of PostgreSQL's, which has one nearby, and hid equal columns from its planner. The
  difference came back, and was ours.
- We believed that tables of 10,000 skewed rows reached the spreading of hot keys. Line coverage showed that no replica
  ever became ready, since scenarios ended too soon; nor did any filter fail, any sum need over 128 bits, or any join have an
  `OR`. With those added, 17,000 queries ran 3,154 of 3,225 lines of `operators` (2,947 of 3,115 before).
- Some findings were the oracle's: PostgreSQL answers `max` from an index without evaluating the filter on all rows, and
  rounds a large standard deviation to a whole number. The generator now avoids both.

**Not reached:** ad-hoc `SELECT`, retention, memory budgets, and columns of `time` or `bytea`. Nearly half of the answers are empty.

## Expressions
One call on values at the edges of their types; value, type and SQLSTATE must match. It found five corners (8bd68e8) and a
rounding in `width_bucket`. The last run had 172,816 calls and no finding; in 254 the result was beyond our documented limits.

## Decoders
Valid bytes are damaged at random, with checksums forged. There is no feedback from coverage. A panic, an allocation over
512 MiB or a call of over 20 s is a finding. All ran side by side for 10 minutes on 4 cores at f01c916, with **no finding**:

| decoder | inputs | accepted | decoder | inputs | accepted |
| --- | --- | --- | --- | --- | --- |
| NDJSON | 12.4M | 7% | block | 25.3M | 53% |
| CSV | 14.2M | 12% | log entry, snapshot, index | 18.2M | 35% |
| Arrow | 2.9M | 10% | slice | 21.7M | 25% |
| SQL, run if accepted | 53,794 | 6% | state section | 1.3M | 34% |
| peer message | 27.0M | 30% | catalog | 625,000 | |
| exchange, whole shuffles | 1.9M | 38% | | | |

Earlier it found that a catalog nested without end overflowed the stack (2961ad3). In one run only a single block was
accepted: the checksum had changed, and the forgery no longer got past it. The tally of what is accepted is there to show that.

Messages, log entries and catalogs are only decoded, not acted on, and the rows inside an exchange payload are not damaged.
