# 1544: COPY split and skipped rows

Case: `statements.copy_splits_or_skips_rows`.

**How it showed.** In data whose lines end with LF, a value with an unquoted CR became two rows. PostgreSQL refuses that. And all rows after a line `\.` were dropped in silence, also in CSV, where that may be a value.

**Cause.** Each CR ended a row, and the conversion stopped at the end-of-data marker.

**Fix.** Data in which some lines end with a bare CR and others with LF is refused. So is data that goes on after the marker.

**Test.** `copy_splits_or_skips_rows`, in `gateway/src/pg/copy.rs`.

**Cost.** PostgreSQL 15 ignores what follows the marker, and Freshet no longer does.
