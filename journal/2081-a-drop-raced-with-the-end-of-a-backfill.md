# 2081: A `DROP TABLE` at the end of a backfill made an older view wrong

Case: `durability.drop_at_end_of_backfill_empties_older_join`.

**How it showed.** A table that a backfill read was dropped with its views, and the backfill ended while the gateway planned that. An older view over two other tables then missed the matches of all its earlier rows, with no error.

**Cause.** When a table of a running backfill is dropped, every view keeps the operators that it reads during the backfill. The gateway sent that catalog as one that leaves the backfill alone, so the coordinator took it even after the end.
But the end had switched the older view to a rebuilt join, and freed its own. The new catalog switched it back, to a join that began empty.

**Fix.** Such a change is a `BuildChange::Reduce` ([2080](2080-a-drop-gives-up-a-rebuilt-join.md)). The coordinator refuses it if the backfill has ended, as it does a cancellation, and the gateway plans it again.

**Test.** The one of the case's name in `coordinator/src/seal/tests.rs`, and `a_drop_that_goes_back_to_older_plans_..` in `sharing/tests/it/graphs.rs`.

**Cost.** A `DROP` that loses this race is planned twice.
