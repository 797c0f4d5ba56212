# 3709: A history ignored its own transaction

**Found by.** An independent test of migrations, with the case `history_ignores_own_transaction`.

**How it showed.** `FOR SYSTEM_TIME AS OF` a future time found no row after the transaction's own `SET (history)`, and the old row after its own `UPDATE`.

**Cause.** Versions are read from the workers, which know nothing of an open transaction.

**Fix.** The read fails with 55000, since a version's time is unknown before its commit. A request that only has queries left is committed first. The case accepts that refusal, and then demands the right rows after a `COMMIT`.

**Cost.** A read of an earlier time is refused too.

**Tests.** `history_ignores_own_transaction`, in `crates/serve/tests/it/migrations.rs`.
