# 1814: A file was written over during a load

Case: `sources.ingest_splices_overwritten_file`.

**How it showed.** An independent review of [1429](1429-an-object-was-replaced-during-a-load.md) tried the same with a local file. It was written over in place, as `cp` and `>` do, while `freshet ingest` read it. The table got rows of both versions, and the command reported success.

**Cause.** Only objects in S3 were checked.

**Fix.** After each read, the 64 KiB before it are read again. The load fails if they differ or are gone. A file's time of change would not do, since a file that only grows can be loaded.

**Test.** `ingest_splices_overwritten_file`, in `freshet/src/ingest/files.rs`.

**Cost.** Up to 64 KiB more are read from the kernel's cache each time. A change that left those bytes as they were went unnoticed, until [2062](2062-a-load-spliced-two-similar-versions.md).
