# 3612: Any DDL moved a snapshot's views to the newest epoch

**Found by.** The review of applications, with the cases `unrelated_ddl_fails_snapshot`, `snapshot_loses_expired_rows` and `snapshot_follows_newer_membership`, and that of backlogs, with `snapshot_loses_expired_row_after_restart`.

**How it showed.** After a `COMMENT`, a view failed with 40001, or lost an expired row, or followed a newer membership.

**Cause.** A view was read at the snapshot only if the whole catalog was unchanged. The check of a newer epoch knew neither expiry nor the tables of policies.

**Fix.** Tables and views are judged alike, each by its own definition and route. The tables of the reader's policies count as read. An expiry, an idle watermark and the end of a history count as following the clock.

**Cost.** Once the workers have given a snapshot up, a table with an expiry fails it even if no row has expired.

**Tests.** `unrelated_ddl_fails_snapshot`, `snapshot_loses_expired_rows` and `snapshot_follows_newer_membership` in `isolation.rs`.
