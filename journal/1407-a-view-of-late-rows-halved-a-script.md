# 1407: A view of late rows halved a script

**How it showed.** A script created the table `x`, and waited for a pool. Another request created a view of `x_late` meanwhile. The script then failed, and its `CREATE TABLE` could not be undone. Its reply said so, and no row was lost.

**Cause.** Since [1520](1520-a-backfill-for-each-pool.md) a `CREATE` passes a script if the two have no name in common. But a view can depend on a table without naming it: through `_late`, through `_errors`, or through another view.

**Fix.** All that the new views read counts, directly or not, and a table of bad records counts for its source.

**Test.** `view_of_late_rows_halves_script_no_more_since_it_waits_for_the_script`, in `gateway/src/sql/takeover.rs`.

**Cost.** A few more statements wait for a script.
