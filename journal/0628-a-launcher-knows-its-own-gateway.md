# 0628: A launcher knows its own gateway

**How it showed.** `freshet up` said that it was up while the demo had its port, and rows went to the demo's temporary store (`up_takes_other_cluster_for_own`).
The other way round, the demo made its 1,200 views in the user's cluster (`demo_fills_other_cluster`).

**Cause.** Any healthy status at the address was believed.

**Fix.** The launcher fails before it starts anything if the address is taken. Since two may start at once, it also believes a status only if its
`gateway_process_id` is that of its child.

**Test.** `up_takes_other_cluster_for_own` in `freshet/tests/it/commands.rs` covers both.

**Cost.** The status has one more field.
