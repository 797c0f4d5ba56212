# 0551: Collecting aggregates stay in step

**How it showed.** In `array_agg(a), array_agg(b)` the items at one position came from different rows (`aggregates_out_of_step`).

**Cause.** Each call broke the ties of its order on its own argument.

**Fix.** Calls with the same `ORDER BY`, or with none, all break ties on the arguments of all of them. A call that stands alone is planned as before.

**Test.** The records under these names in `sql/tests/slt/consistency.slt`, whose answers are PostgreSQL's.

**Cost.** Each of several such calls stores the others' arguments too.
