# 4154: The fork of a kernel's views stopped a newer view

**Found by.** The case `fork_of_older_view_stops_new_view`.

**How it showed.** All views of a kernel over a retention were forked off just as a catalog moved a newer view to their facts. It was stopped for some seconds, and its subscriptions ended.

**Cause.** The parent replayed the epochs before that catalog without the kernel, whose facts had then missed rows.

**Fix.** Until its catalog knows of the fork, a team goes on storing the facts of such a kernel, if a running kernel could be merged into it. It computes none of the readers, and no dimension that only they need, since those may be what is costly.

We did not have the leader seal such a catalog only after all earlier epochs. Under load that would drain the pipeline for every change of the catalog.

**What remains.** If the older views are stopped and not forked off, their facts may be what they were stopped for. The newer view is then still stopped and resumed.

**Tests.** `a_newer_view_comes_to_share_the_facts_of_views_that_have_just_been_forked_off`, and the case.
