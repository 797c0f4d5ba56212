# 3967: Three small differences in transactions

**Found by.** The independent tests of the core and of the drivers.

| How it showed | Cause and fix | Test |
| --- | --- | --- |
| After `RESET ALL`, a transaction went on in the schema of its `SET LOCAL`. | Only the session's values were cleared. Now the local ones are too, but for the transaction's modes. | `reset_all_keeps_local_setting` |
| `RELEASE` of an unknown savepoint succeeded. | It might have been one of those beyond the newest 64. It now fails with 3B001 unless the transaction has had that many. | `snapshot_write_undoes_truncate` |
| An `INSERT` that left a column out got 23505 for the transaction's own expired row. | The check for erased values did not heed expiry, and now does. | `an_own_row_that_has_expired_has_no_value_to_erase` |

**Cost.** None.
