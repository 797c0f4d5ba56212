# 2522: A replacement keeps a view's history, or is refused

**Problem.** `CREATE OR REPLACE` backfilled from what the tables retained. With the very same SQL, a view of each truck's last ping lost the truck that had been silent longest.

**An unchanged query.** The old view stays, under its id, and only takes the new text. We compare the new plan with the one that the old SQL gets now. The stored plan would differ after `ADD COLUMN`, and the text says nothing of a time zone.
This is done only where history is at stake. Elsewhere a replacement still backfills, which is how a view that one pool has stopped is started again.

**A changed query.** Options for knowing that rows would be lost:

- *Refuse whenever a table has a retention.* The manual's own example, whose rows are seconds old, would stop working.
- *Compare the two views' `covers` before the swap.* That refuses only after the whole backfill, and a view that was made on an empty table has an earlier `covers` without having more rows.
- *Ask the coordinator whether the table still has every row that it ever got.* Chosen. It already counts both, so nothing new is stored. The answer must hold for 5 s more, and is used for half of that, so that no row expires before the backfill begins.

**Cost.** The answer errs towards refusing. It is about the table and not the view, and it counts a page of history as expired once the page's first epoch is.

**The other statements.** A changed source of such a view, a `TRUNCATE` of another table and a move were refused already. `ALTER`, indexes and `RESUME` of a running view rebuild nothing that has history. `same_definition_loses_history` and `a_statement_that_would_lose_history_is_refused` try each.
