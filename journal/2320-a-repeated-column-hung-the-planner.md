# 2320: A repeated column hung the planner

Case: `views.repeated_column_hangs_planner`. An independent review of [2000](2000-no-plan-without-deferral.md) found it, but it is older than that change.

**How it showed.** A `SELECT` or a `CREATE` never answered if a subquery's key came from 40 CTEs that each read a column twice, as `a * a` does. It ignored `--statement-timeout`, and kept one of the gateway's threads busy.

**Cause.** To learn whether a join's key is a constant, the planner followed each mention of a column down to its table. Each step doubled the number of paths, and the search had no point at which it could be interrupted.

**Fix.** The search remembers its answer for each column of each operator, and can be interrupted. All plans stay as they were.

**Test.** That of the case's name, in `sql/tests/it/limits.rs`. By hand, we ran 50 more such chains with a timeout of one second, each as a `SELECT` and as a view. Each answered or was canceled within 2.4 s.

**Cost.** A small hash table for each join while it is planned. We did not time it.
