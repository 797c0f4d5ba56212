# 3620: A cursor showed rows that were rolled back

**Found by.** The review of applications, with the case `cursor_shows_rolled_back_rows`.

**How it showed.** A cursor outlived the `ROLLBACK` or `ROLLBACK TO` that undid its `DECLARE`. `DISCARD ALL` was accepted within a transaction.

**Cause.** A portal did not know when it was made.

**Fix.** The session numbers the stretches between savepoints and transactions, and says from which one on it has rolled back. That also covers an error and a failed `COMMIT`. `DISCARD ALL` in a transaction gives 25001.

**Cost.** None.

**Tests.** `cursor_shows_rolled_back_rows`.
