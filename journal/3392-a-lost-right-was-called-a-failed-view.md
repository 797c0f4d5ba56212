# 3392: A lost right was called a failed view

**Found by.** A lead of the independent tests of subscribers.

**How it showed.** After `REVOKE`, a subscription ended with the reason `view_failed`, the code `forbidden` and the hint to remove rows and `RESUME` the view, which was running. The manual keeps that reason for a stopped view.

**Cause.** Every refusal of a subscription under a newer catalog became a failure of its view.

**Fix.** The code `forbidden` gives the reason `unauthorized`, as a revoked token does.

**Test.** `a_revoke_under_either_name_ends_the_subscription_to_a_renamed_view` checks the reason.
