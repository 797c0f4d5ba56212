# 3762: An older catalog could see a stop that there was not

**Found by.** A review of the tests that had been loosened. The simulator had come to excuse any stop that a newer catalog did not show.

**How it showed.** By a status that was newer than the catalog, a view could count as stopped in a team that no longer had it. We have not seen that on a real cluster.

**Cause.** A team marks such a view as dropped, to leave it out of its replays. `Catalog::stopped_in` ignored the mark only if that catalog already had the view leaving the team.

**Fix.** It always ignores the mark, which no view has in a team that is to compute it. The simulator asserts again that no view is stopped, by whichever catalog it holds.

**Cost.** None.

**Tests.** `a_view_that_has_moved_is_not_stopped_in_a_catalog_older_than_the_status`, in `crates/sharing/tests/it/teams.rs`, had asserted the false stop.
