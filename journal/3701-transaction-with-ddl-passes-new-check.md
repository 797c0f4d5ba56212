# 3701: A transaction with DDL passed a new check

**Found by.** An independent test of migrations, with the case `transaction_with_ddl_passes_new_check`.

**How it showed.** A transaction with any DDL committed a row that failed a check which another session had added meanwhile.

**Cause.** That of 3700.

**Fix.** That of 3700. A table that the transaction has truncated has no earlier version, so its key and its constraints are compared.

**Cost.** None.

**Tests.** `transaction_with_ddl_passes_new_check`, in `crates/serve/tests/it/migrations.rs`.
