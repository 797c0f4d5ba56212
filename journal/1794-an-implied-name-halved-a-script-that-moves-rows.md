# 1794: An implied name halved a script that moves rows

Case: `statements.implied_name_halves_moving_script`.

**How it showed.** A script moved rows to a new table, and was to end by dropping the old table and creating `x` with a watermark. Another request created `x_late` meanwhile. The script's last change failed, and its first could not be undone without losing the rows. Its reply said so, and no row was lost.

**Cause.** [1410](1410-an-implied-name-halved-a-script.md) made sure that a `CREATE` beside a script leaves it its way back. But a script that has moved rows has only its way on.

**Fix.** The script's remaining DDL is tried on the catalog that the `CREATE` would leave, as its undo is. If that is what makes it fail, the `CREATE` waits.

**Test.** `implied_name_halves_moving_script_no_more_since_its_later_statements_are_tried_too`, in `gateway/src/sql/takeover.rs`.

**Cost.** A `CREATE` beside a script copies the catalog once or twice more, and plans the script's remaining DDL.
