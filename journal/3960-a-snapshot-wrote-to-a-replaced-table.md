# 3960: A snapshot wrote to a replaced table, and read a replaced column

**Found by.** An independent test of the core, with `snapshot_write_undoes_truncate`, `snapshot_write_overwrites_swapped_table` and `renewed_column_changes_snapshot`.

**How it showed.** Under `REPEATABLE READ`, a row that was computed from the snapshot replaced one that the transaction had never seen. A column that was dropped and added again gave 7 and then NULL.

**Cause.** Only queries asked whether a relation had been replaced, and nothing asked that of columns.

**Fix.** A write to a keyed table asks too. A table counts as replaced if one of its columns has taken another's name.

**Cost.** That fails with 40001 even if the statement does not use the column.

**Test.** `snapshot_write_undoes_truncate`.
