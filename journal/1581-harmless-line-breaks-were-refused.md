# 1581: Harmless line breaks were refused in CSV

**How it showed.** Since [1551](1551-a-stray-return-split-a-csv-row.md), a text whose lines end in CR was refused if an editor had added a last LF. `freshet ingest` also refused a file whose lines end in LF and then CR. Both were read correctly before.

**Cause.** The check counted line breaks that can't have split a row.

**Fix.** It ignores the text's last line break, and a blank line if there are several columns.

**Tests.** `csv_line_breaks_that_split_no_row_may_differ`, in `formats/tests/it/text.rs` and `freshet/src/ingest/mod.rs`.

**Cost.** None.
