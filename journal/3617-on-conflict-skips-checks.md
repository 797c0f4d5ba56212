# 3617: `ON CONFLICT` did not test the proposed row

**Found by.** The leads of the review of applications.

**How it showed.** A row that broke a check updated another, where PostgreSQL gives 23514. Conversely, `ADD PRIMARY KEY` failed on an old row that broke a `NOT VALID` check.

**Cause.** Checks were run on the rows that were written, and on all of those.

**Fix.** The plan passes a proposed row on unchanged if it breaks a check or a `NOT NULL`, so the usual test refuses it. The rows that `ADD PRIMARY KEY` writes back are not tested again.

**Cost.** An upsert that leaves out a `NOT NULL` column without a default now fails, as in PostgreSQL.

**Tests.** `on_conflict_tests_the_proposed_row` and `a_new_key_takes_rows_from_before_a_check`.
