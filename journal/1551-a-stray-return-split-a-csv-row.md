# 1551: A stray carriage return split a row of CSV

Case: `sources.csv_splits_a_row_at_a_stray_return`.

**How it showed.** In a CSV text whose lines end in LF, a value with an unquoted CR became two rows, if both halves had the right number of fields. With one column they always do. PostgreSQL refuses such a text.

**Cause.** [1544](1544-copy-split-and-skipped-rows.md) corrected only `COPY`. The reader of batches, and the part of `freshet ingest` that cuts a file, still took every CR for the end of a row.

**Fix.** Both refuse a text in which some rows end in a bare CR and others in LF. Either kind alone is read as before, and LF may still mix with CRLF.

**Tests.** Those of the case's name, in `formats/tests/it/text.rs` and `freshet/src/ingest/mod.rs`.

**Cost.** One more comparison for each row. Files with the two kinds of line break that were joined into one are refused too.
