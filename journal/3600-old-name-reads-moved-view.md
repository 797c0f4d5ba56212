# 3600: A token read a view under a name that it once had

**Found by.** The review of the manual's caveats, with the case `admitted.old_name_reads_moved_view`.

**How it showed.** A view was moved from `open` to `hr`, and then got a column of salaries. A token for `open.*` polled the old name with `after`, and got the salaries.

**Cause.** `Grant::may_resume` took a right to any former name for a right to the view. Open streams were not checked again at a rename at all.

**Fix.** `Grant::may_read_relation` is the one check for queries, lookups, subscriptions and live queries, and goes by the present name. A subscriber under a former name needs both rights. A rename that takes a view out of some token's rights marks the view as redefined, so open streams are planned again.

**Cost.** The other subscribers of such a view get a snapshot, as they do at a `REVOKE`. `FormerName::given_up` is no longer stored.

**Tests.** `no_way_in_outlasts_its_right` tries each way of reading, resuming and writing after a `REVOKE`, a revocation, an expiry, a rename, a move, a swap, a renamed schema and a new policy. `new_token_reads_under_former_name` asserted the leak for an older token, and now asserts 403.
