# 0675: Live queries pad the rows from before a column was added

**How it showed.** After `ADD COLUMN`, a live query that started from an index kept deleted rows, and one with a `LIMIT` panicked
(`index_revives_deleted_rows`).

**Cause.** The index has rows with the new column, but the table's changes retract rows as they were stored, without it. A live query compares rows by
their bytes.

**Fix.** Every row is padded with NULLs as it enters the evaluator.

**Test.** `index_revives_deleted_rows`, in `live/src/evaluator.rs`.

**Cost.** A live query walks the fields of each selected row once more.
