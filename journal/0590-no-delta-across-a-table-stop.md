# 0590: No delta leads across the stop of a table

**How it showed.** In `resumed_table_repeats_rows`, a live query that resumed across a table's stop and `RESUME` held a row twice.

**Cause.** A stopped table steps back to its checkpoint, and applies the later batches again in new epochs. A subscriber who had seen one of them before the stop was sent it again.

**Fix.** `RESUME` redefines the table, as a change of its columns does. So whoever comes from an earlier epoch gets a snapshot.

**Test.** `resumed_table_repeats_rows_no_more_since_its_subscribers_get_a_snapshot`.

**Cost.** One snapshot for each such subscriber.
