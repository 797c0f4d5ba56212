# 2380: A load cut the rows of a growing file

Case: `sources.ingest_cuts_row_of_growing_file`. An independent review of [2300](2300-a-load-followed-a-growing-file.md) found it, but it is older than that change.

**How it showed.** A program wrote a CSV file in blocks of 4,096 bytes, as buffered output does, while `freshet ingest` loaded it. Each row was `123456`. The load reported success, and the table also had rows such as `12` and `3456`.

**Cause.** At the file's end, the load took a line without a line break for the last row, and sent it. It then read on, and took the rest of that line for another row.

**Fix.** The load never reads beyond the first end that it meets. If that end is no line break, and the file's length has changed since it was opened, the load fails.
If the file grew before its end was read, the part of a row is not sent. If it grows only while the last batch is sent, that part is stored, and the load fails afterwards.
A file that does not grow at all during the load can't be told from a complete one, so its last line is a row, as before.

**Tests.** That of the case's name, in `freshet/src/ingest/files.rs`. It replaces the half of `ingest_follows_growing_file` that expected the load to read on.
`ingest_splices_edited_file` there now fills its file with line breaks in place of zeros, since the file grows and must end with a whole row.
The case allows one part of a row, since a load can end before the file has grown at all.

**Cost.** A load also fails if its file is completed meanwhile, and has no line break at its end. Batches that were sent before the failure stay stored, as with any other.

**What held.** Standard input and `/dev/stdin` with pauses within a row, a last line without a break, and a quoted line break at the end all gave the right rows. A quote that is still open at the end fails the load. A second run with `--producer` stores nothing twice, and is refused if the file has grown.

**A second reader** checked the two changed tests. `ingest_splices_edited_file` has the same assertions. The half that left `ingest_follows_growing_file` expected the load to read on within a row, which stored that row in two parts; the new test demands an error for the same file.
