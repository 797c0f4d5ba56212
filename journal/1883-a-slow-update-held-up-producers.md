# 1883: A slow UPDATE held up producers

Case: `security.slow_update_holds_up_producers`.

**How it showed.** A token's `UPDATE` met a conflict, and took minutes the second time. Other clients' batches for its rows got 429 after 6 s. A batch of over 256 rows counts as a write to every row, so that could stop all input to a table.

**Cause.** The second attempt runs under a lock, which the coordinator ends only after 30 s. A batch also waited for all locks that had been asked for before it.

**Fix.** The gateway releases the lock after 3 s, unless the statement is an administrator's. That is safe, since the check for conflicts alone makes the outcome right. The batches that waited for one lock go before the next.

**Tests.** The case's name, in the coordinator's `seal/tests.rs` and in the gateway's `writes.rs`.

**Cost.** A limited token's statement that takes over 3 s, while others keep writing its rows, now fails with `serialization_failure` after a minute. It used to succeed at their expense.
Statements that queue for one row can take one more epoch each, if batches write that row too.
