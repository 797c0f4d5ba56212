# 2062: A load spliced two similar versions of a file

Case: `sources.ingest_splices_edited_file`.

**How it showed.** An independent review of [1814](1814-a-file-was-written-over-during-a-load.md) wrote a file over with a version in which only the first and the last row differed.
The table got the old first row and the new last one, and `freshet ingest` reported success.

**Cause.** Only the 64 KiB that had last been read were compared with the file.

**Fix.** The load keeps a hash of all that it has read. If the file's size or time of change is another when the load comes to its end, it reads those bytes again, and fails if they differ.
A Parquet file is read out of order, so it is checked after each read.

**Test.** `ingest_splices_edited_file`, in `freshet/src/ingest/files.rs`.

**Cost.** Each byte is hashed, and a file that grows during its load is read a second time. The error can come after rows of both versions have been stored.
