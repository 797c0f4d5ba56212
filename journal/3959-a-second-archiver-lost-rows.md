# 3959: A second archiver lost rows

**Found by.** An independent test of the core, with `second_archiver_loses_rows` and `archiving_requests_lose_rows`.

**How it showed.** Two clients each copied a table to an archive and truncated it. Acknowledged rows ended up in neither table, and others twice in the archive.

**Cause.** A transaction knows the tables that it has copied by their ids, and takes its catalog only at its first DDL. By then the name had another table, which its `TRUNCATE` discarded unchecked.

**Fix.** The commit fails with 40001 if it discards a table that has taken a copied one's name. If a copied table is gone, any discarded one counts, since a successor may have been renamed.

**Cost.** That last rule can give a needless 40001.

**Tests.** `second_archiver_loses_rows`, and `a_table_that_a_swap_of_schemas_brings_is_neither_truncated_nor_overwritten_unseen`.
