# 3713: A late isolation level lost an update

**Found by.** An independent test of the clients and connectors, with the case `late_isolation_level_loses_update`.

**How it showed.** `REPEATABLE READ` was accepted after a query, and did not cover it. `SET default_transaction_isolation` and `RESET ALL` changed a running transaction.

**Cause.** The settings did not know of queries, and read the defaults anew each time.

**Fix.** A late change fails with 25001, and a transaction goes by the defaults that it began with.

**Cost.** None.

**Tests.** `late_isolation_level_loses_update`, in `crates/serve/tests/it/migrations.rs`.
