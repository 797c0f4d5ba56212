# 3705: A failed move committed its transaction's writes

**Found by.** An independent test of migrations, with the case `failed_move_commits_its_writes`.

**How it showed.** A transaction wrote a row and moved a view to a pool that then stopped it. `COMMIT` failed with 22000, and the row stayed.

**Cause.** A move was staged only beside other DDL. Writes did not count.

**Fix.** Writes count. Any other failure after a transaction's writes were applied has the SQLSTATE 40003, and a hint that says so. No test covers that second part.

**Cost.** The writes wait for the move.

**Tests.** `failed_move_commits_its_writes`, in `crates/sql/tests/it/requests.rs`.
