# 0583: RESUME decides by id, and rebuilds nothing that would lose rows unasked

**How it showed.** In `resume_after_rename_loses_rows`, a running view was rebuilt, and lost 100 rows. In `renamed_table_resumes_too_soon`, the reply came while the table was still stopped. In `resume_rebuilds_readers`, a reader that nobody had named lost its rows.
A view that was created in the request that resumed its table was stopped from the start.

**Cause.** The gateway looked each `RESUME` up by name, in the catalog from before the request, and again by name afterwards. And a view's readers were always rebuilt with it.

**Fix.** The planner is given what is stopped, by id, and decides each `RESUME` when it applies it. It returns the ids to wait for. A reader over a retention gets a new id, but stays stopped in `Catalog::left_stopped` until it is named.
A request that makes a view of a table which it resumes is refused.

**Tests.** `resume_after_rename_loses_rows_no_more`, `renamed_table_resumes_too_soon_no_more`, the two that begin with `resume_rebuilds_readers`, and `a_request_makes_no_view_of_a_table_that_it_resumes`.

**Cost.** Readers over a retention need a `RESUME` each. The catalog's format changes.
