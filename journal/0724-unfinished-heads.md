# 0724: Unfinished heads of requests are counted

**How it showed.** Without any token, 2,000 unfinished heads of 400 kB took a gateway to 1,089 MiB (`strangers_fill_memory`).

**Cause.** No budget covered what a connection had read of a head.

**Fix.** A long head is claimed from the budget for text as it arrives (`gateway/src/http/head_limit.rs`).

**Test.** `unfinished_heads_of_requests_can_not_fill_a_gateway` in `crates/freshet/tests/it/large_epochs.rs`.

**Cost.** A request with a long head is refused while others fill that budget.
