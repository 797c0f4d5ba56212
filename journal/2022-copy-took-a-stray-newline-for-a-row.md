# 2022: `COPY` took a stray newline for the end of a row

Case: `statements.copy_takes_stray_newline_for_row`.

**How it showed.** If the lines of a `COPY` ended in CRLF, a value with an unquoted LF became two rows, provided that both halves had the right number of fields. If they ended in LF, a last value that ended in CR lost it. PostgreSQL refuses both.

**Cause.** [1544](1544-copy-split-and-skipped-rows.md) told only a bare CR from the other line breaks.

**Fix.** All rows must end as the first does. The marker `\.` may still end in any way, since a client may add it.

**Tests.** `copy_takes_stray_newline_for_row`, in the gateway's `pg/copy.rs`. The test `copy_splits_or_skips_rows` had a mixed input among its sound ones, which now ends both lines in CRLF.
An independent review confirmed that the test was wrong, and is as strict as before: PostgreSQL 15 refuses that input, the new test requires that Freshet does, and CRLF is still among the sound inputs.

**Cost.** Files with LF and with CRLF that were joined into one are refused, as by PostgreSQL. A batch of CSV over HTTP may still mix the two, as most readers of CSV allow.

**A NUL is not refused.** `COPY` also takes a NUL in a text, as a batch does. It is stored, compared and sent whole, so nothing is altered, and [the differences](../docs/reference/sql-differences.md) now list it.
