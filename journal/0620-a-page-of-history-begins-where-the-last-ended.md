# 0620: A page of history begins where the last one ended

**How it showed.** After the store had stalled for over 10 s, a `SELECT` gave 915 rows of a table that had 572 (`store_stall_doubles_rows`).

**Cause.** The entry that named a page of history was stalled while the next page was written from the same ledger. The leader accepted any page that
ended after the ledger's oldest epoch, so both pages listed the same epochs.

**Fix.** A page records its first epoch, and is logged only if that is the ledger's oldest. The ledger asserts it.

**Test.** `store_stall_doubles_rows` in `coordinator/src/log/tests.rs`.

**Cost.** The format of `PageRef` changed. A page that is refused is written again 10 s later.
