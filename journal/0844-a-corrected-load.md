# 0844: A named load could not go on once its bad row was corrected

**How it showed.** After [0705](0705-a-load-is-tied-to-its-files.md), a load that had stopped at a bad row was refused once the row was corrected, as its files had changed. Under a new name it would have doubled the rows that were stored.

**Cause.** The name was tied to all of the files, although only the stored batches must stay the same.

**Fix.** A run that fails leaves a checkpoint, which is a producer named after a digest of the batches that are stored. The next run whose files begin with those batches takes the checkpoint, skips them, and sends the rest. The name then belongs to its files.

**Test.** `commands::a_named_load_goes_on_once_its_bad_rows_are_corrected`.

**Cost.** After a failure, each run of that load reads its files once more, and the cluster remembers two more producers. Its last line counts only the rows after the checkpoint.
