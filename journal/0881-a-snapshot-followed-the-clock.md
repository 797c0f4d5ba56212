# 0881: A view over now() moved on within a snapshot

**How it showed.** Under `REPEATABLE READ`, a transaction counted 1 row of such a view, and 0 once it had joined the view with a write of its own (`snapshot_moves_with_own_write`).

**Cause.** A query may read a newer epoch than the snapshot's if nobody else has written its tables. But such a view changes without a write.

**Fix.** A query that needs a newer epoch fails with 40001 if it reads a materialized view that uses `now()`, directly or through other views.

**Test.** `snapshot_moves_with_own_write`, in the gateway's `postgres.rs`.

**Cost.** Such a query fails even if the view happens not to have changed.
