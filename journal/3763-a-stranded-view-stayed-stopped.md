# 3763: A view that was to share a spinner's state could stay stopped

**Found by.** Reading the code for [3753](3753-a-cheap-replacement-of-a-spinner-failed.md) and [3755](3755-a-forked-view-stopped-its-kernels-older-views.md).

**How it showed.** Such a view is stopped when a fork takes that state away. Only the request that had created it resumed it, and not if its client or its gateway was gone.

**Cause.** Nobody watched for such stops. They can also hit a view that no request waits for: one that a catalog has just moved to the kernel of an older view that spins.

**Fix.** Any gateway resumes a view that has been stopped for this reason for some seconds. It loses no rows. But in that second case its subscriptions still end, which is a known issue.

**Cost.** None.

**Tests.** `a_view_that_was_to_share_a_spinners_state_is_built_although_its_gateway_has_died`, in `crates/freshet/tests/it/runaways/statements.rs`.
