# 0784: Each table earns its part of the backlog

**How it showed.** Beside a stream of cheap rows, costly ones were acknowledged over 60 s ahead of the results (`cheap_rows_let_in_costly_ones`).

**Cause.** Admission measured one rate over the rows of all tables, and let any table use all of it.

**Fix.** A table's share of the backlog is at most twice its share of the rows that were lately computed, or else the least window of 2,000 rows for each worker. That is safe even if all the measured time was spent on this table.

**Test.** `cheap_rows_let_in_costly_ones`, in `coordinator/src/seal/tests.rs`.

**Cost.** A sudden flood into a table that was quiet takes some epochs to reach full speed.
