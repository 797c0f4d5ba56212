# 0762: Five gaps in REPEATABLE READ

| How it showed, and why | Fix |
| --- | --- |
| A transaction that read a table it had written saw another client's row, in 14 of 30 tries. It had asked for other writes before its own, and not after. | Each batch names its session, and a read asks for the last write of anybody else. |
| A transaction's second `UPDATE` failed whenever others had written any row of the table, and the first stayed applied. | A statement that names its rows by key is checked for those keys alone. |
| A table that another client had truncated was read as empty, since its successor had no writes. | Reading a name that stood for another relation at the snapshot fails with 40001. |
| While the default pool was down, no transaction could read another pool's views, since the snapshot waited for the default pool. | The snapshot is the epoch that the first query reads, and waits for nothing else. |
| A dump of over two minutes beside a producer failed, since workers keep no epoch longer for a paged read. | They keep a transaction's snapshot for six hours, unless their memory is full. |

**Tests.** `a_write_in_the_same_epoch_as_a_session_s_own_does_not_pass_for_its_own` in the coordinator, `snapshot_goes_by_key` and `snapshot_misses_truncate` in the gateway's `postgres.rs`, `a_snapshot_waits_only_for_the_pools_that_it_reads` in `freshet`'s `requests.rs`, and `a_long_dump_keeps_its_snapshot_until_memory_is_full` in the worker.

**Cost.** A transaction that is left open makes the workers hold the changes since its snapshot for longer. The messages between gateways and the coordinator have changed.
