# 1757: `COPY` misread some backslashes

Case: `statements.copy_misreads_backslashes`.

**How it showed.** In CSV, a last row `\.` without a line break was skipped, where PostgreSQL stores it. In the text format, `x\` at the end of the data was stored with its backslash, and `x\.` as `x.`. PostgreSQL 15 stores `x` for both.

**Cause.** The end-of-data marker was the same in both formats, and was only looked for at the start of a line.

**Fix.** In CSV, the marker needs its line break. The other two inputs are refused, since no correct writer makes them, and the first is what a cut-off file looks like.

**Test.** `copy_misreads_backslashes`, in the gateway's `pg/copy.rs`.

**Cost.** None.
