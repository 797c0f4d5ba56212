# 0585: A former name lasts until a materialized view takes it

**How it showed.** In `plain_view_under_old_name_ends_stream`, a plain view under a renamed view's old name ended that view's subscriptions. A view that had the name only within one request left them without an `end`, and unable to resume.
In `resume_strands_former_name`, a resumed view's former name pointed to its old id, which `renew` had already been taught to update.

**Cause.** Any statement that claimed a name erased it as a former name.

**Fix.** Former names are settled at the end of a request, and only a materialized view that then has the name takes it over. Until then, one who resumes under it follows the renamed view.

**Tests.** `plain_view_under_old_name_ends_stream_no_more`, `a_former_name_outlasts_a_view_that_has_it_only_within_one_request` and `resume_strands_former_name_no_more`.

**Cost.** None.
