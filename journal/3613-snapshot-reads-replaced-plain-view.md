# 3613: A snapshot read a plain view that had been replaced

**Found by.** The review of backlogs, with the case `snapshot_reads_replaced_plain_view`.

**How it showed.** A plain view gave one row and then another, within one `REPEATABLE READ` transaction.

**Cause.** A plan has no trace of the plain views that it came through.

**Fix.** Binding also returns the relations that the statement names, and each plain view behind them is compared with the snapshot's catalog.

**Cost.** None.

**Tests.** `snapshot_reads_replaced_plain_view`, also through a second view and in an `UPDATE`.
