# 2300: A load followed a growing file for ever

Case: `sources.ingest_follows_growing_file`.

**How it showed.** An independent review of [2062](2062-a-load-spliced-two-similar-versions.md) loaded a file to which a row was added every 80 ms. `freshet ingest` did not end until the writer stopped.
That was so before 2062 too, but since then the load also read the whole file again for each further batch.

**Cause.** At the file's end, the load sent the batch that it had, and read on. It ended only if nothing had been added in the meantime.

**Fix.** Once the load has come to the file's end, and that is a line break, it reads no further.
If the file ends within a row, it reads on as before, since it would otherwise pass over the rest of that row in silence. That cut the row in two, and [2380](2380-a-load-cut-the-rows-of-a-growing-file.md) changes it.

**Test.** `ingest_follows_growing_file`, in `freshet/src/ingest/files.rs`.

**Cost.** Rows that are added while the last batch is sent are no longer loaded. To follow a log, pipe it into the command.

**What held.** The test of 2062 fails without its fix. Loads from a named pipe and from `/dev/stdin`, of an empty file, of a file whose times are changed again and again, and a second run with `--producer` all work, and so do the cases with Parquet files.
