# 3373: Outdated views are built again without being asked

The case `upgraded_view_differs_from_its_query` passed only because the status named the view (journal 3659). The view itself stayed wrong until somebody replaced it.

Each gateway now sends `RESUME` for every outdated view, once. For such a view that statement is a staged replacement of the view and its readers, with their own SQL and columns. It does nothing if one of them is stopped, or is over a retention or a history. Those stay named, since only their owner can choose between old faults and lost rows.

We rejected sending `CREATE OR REPLACE` with the view's text. A `*` would take in columns that were added since, and it could undo a user's own replacement.

The old rows are served, and the view is named under `problems`, until the backfill ends. Its subscribers then get a snapshot.

The tests are `an_outdated_view_is_built_again_unless_that_loses_rows`, and the case, which now asks for the right rows.
