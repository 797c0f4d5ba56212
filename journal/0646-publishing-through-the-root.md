# 0646: Publishing through the root table hid changes

**How it showed.** A followed partition got no changes once its parent was followed too (`pg_partition_beside_its_parent`). A transaction that truncated and refilled a partition first showed with both the old and the new rows (`pg_partition_reload_shows_half`).

**Cause.** With `publish_via_partition_root`, PostgreSQL sends each change only under the topmost table, and does not send a partition's truncation. Only a poll, once a second, noticed that.

**Fix.** Changes come under their partitions, and are mapped to every table that has them. The truncation of a partition causes a copy before its transaction is sealed. The definitions are checked before every batch, which does the same for a transaction that attaches or detaches one. The stream has a transaction a moment before a query sees it, so the check first waits for that.

**Test.** The tests of these two names in `replication.rs`.

**Cost.** Two queries of PostgreSQL before each batch, so about twenty a second under load, where there was one a second for each table. A commit that waits for a synchronous standby shows only once it has ended.
