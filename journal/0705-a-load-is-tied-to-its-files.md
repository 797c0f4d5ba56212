# 0705: A named load is tied to its table and its files

**How it showed.** After a folder had gained a file, `freshet ingest --producer` dropped that file and doubled another (`ingest_resumes_other_files`). With a name that had loaded
another table it stored nothing (`ingest_confirms_unsent_table`). Both runs reported success.

**Cause.** Batches were numbered by their place in the load, under the name alone. So the cluster took any batch at a known place for a duplicate.

**Fix.** The rows' producer is named after a digest of the name, the table's OID, the operation, and each file's contents, format and partition folders. A second producer, which has one empty batch,
records that the name is taken. A run that finds the name taken and its own producer unused is refused before it sends a row. The last line now says how many rows an earlier run had stored.

**Test.** `ingest_resumes_other_files` in `crates/freshet/tests/it/commands.rs`.

**Cost.** A named load reads its local files twice, copies a named pipe to a temporary file, and starts about 0.7 s later. The cluster remembers two producers for it.
