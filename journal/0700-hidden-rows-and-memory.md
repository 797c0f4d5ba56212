# 0700: Hidden rows count towards no limit on memory

**How it showed.** Under a policy such as `lower(owner) = current_user`, a reader tuned a query to just below the gateway's limit on memory. Whether it was refused
then told her whether one hidden row passed her conditions, and 14 queries gave her a hidden salary (`hidden_value_by_memory`). Hidden rows could also end her live query (`hidden_rows_end_live_query`).

**Cause.** Workers apply only the part of a policy that compares columns with constants. The rows that they found were charged before the rest of the policy had run.
Hidden rows also counted towards a lookup's `LIMIT`, and towards the size beyond which a lookup becomes a scan, and both chose how the query was run.

**Fix.** The whole policy now runs on each page, lookup and epoch before anything is charged, outside the supervisor and 64 KiB at a time (`EncodedRowFilter`).
A `SELECT` under a policy collects the same visible rows in the same order, whether they came from a lookup or a scan, and chooses its way by their size alone (`gateway/src/sql/visible.rs`).

**Tests.** `hidden_value_by_memory` and `hidden_rows_end_live_query` in `crates/gateway/tests/it/hidden_rows.rs`.

**Cost.** Under a policy that is more than comparisons joined by `AND`, the workers apply no `LIMIT`, the policy is evaluated twice for each visible row, and point queries are planned in full.
Under any policy, a `SELECT` by an index that finds over 1 MiB of visible rows reads them twice.
