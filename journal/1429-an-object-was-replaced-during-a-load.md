# 1429: An object was replaced during a load

Case: `sources.ingest_splices_replaced_object`.

**How it showed.** An object in S3 was replaced while `freshet ingest` read it. The table got the first rows of the old version, the last of the new one, and a row that was made of both. The command reported success.

**Cause.** An object is read in ranges of 8 MiB, and no request named its version.

**Fix.** Each request carries the ETag from the listing, and the load fails if the object has another. The batches before that are all of the old version.

**Test.** `ingest_splices_replaced_object`, in `freshet/src/ingest/files.rs`.

**Cost.** None.
