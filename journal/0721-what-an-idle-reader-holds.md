# 0721: What an idle reader holds is counted

**How it showed.** Forty live queries over no rows took a gateway to 877 MiB, and the names of prepared statements took one to 1,134 MiB (`idle_readers_fill_memory`).

**Cause.** Every plan counted as 4,096 bytes, and the names of statements and portals counted as nothing.

**Fix.** A plan's size is estimated from its nodes and constants. What it has beyond 16 KiB is claimed from the budget for SQL text before the subscription is answered. Names count with their statements.

**Test.** `idle_readers_fill_memory` in `crates/gateway/tests/it/limits.rs`, for the plans. Only the case itself checks the names.

**Cost.** A live query with a large plan gets 429 while such plans hold a sixteenth of `--memory`.
