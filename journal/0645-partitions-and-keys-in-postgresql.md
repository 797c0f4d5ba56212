# 0645: Changes to partitions and keys in PostgreSQL were missed

**How it showed.** Rows were lost or left behind if a partition was detached and attached again (`pg_partition_detached_and_attached`), was unlogged (`pg_unlogged_partition`) or had another replica identity (`pg_partition_with_own_identity`), and if the key was dropped for a load (`pg_key_dropped_for_a_load`). So they were if somebody narrowed the publication.

**Cause.** Only the root table was checked, and its fingerprint had only what a change that is undone leaves as it was.

**Fix.** Every partition must be logged and have the key in its identity, or the table waits with a problem. The fingerprint has each attachment's `xmin`, the key's OID and the publication's `xmin`. An altered publication is put right, and a dropped one is a problem with a remedy.

**Test.** The tests of these four names in `replication.rs`, and `a_publication_that_was_altered_or_dropped_loses_no_change`.

**Cost.** Each such change causes a copy.
