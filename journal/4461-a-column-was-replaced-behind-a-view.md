# 4461: A column that was replaced behind a view stayed NULL

**Found by** [a test of the fix 4450](4456-what-a-test-of-these-fixes-found.md), with the case `column_replaced_behind_view_stays_null`.

**How it showed.** A migration gave the table behind a PostgreSQL view a new column in the place of an old one. The sink was `running`, and the earlier rows had NULL for good.

**Cause.** The receipt had the numbers of the view's own columns, which `CREATE OR REPLACE VIEW` keeps.

**Fix.** It now has the number of the table's column that each one shows. PostgreSQL notes that in a view's stored query, and the sink follows it through any number of views. A column of the user's own still does not count.

**What lost.** `pg_depend` does not say which column reads which, and names do not either, since a view may rename them. Preparing the view's definition would tell, but needs the right to use the schema behind it.

**Cost and limits.** Each commit to a view reads its stored query. On a loaded machine, describing a view of four columns took 9 ms, one of 200 took 130 ms, and a table took 5 ms.
The comparison fails beside the user's own rows, as it does for a table, so the sink then waits even if she has copied the values. The manual says how to go on.
A column that the view computes, and that a trigger or a rule writes, has no such number.

**Tests.** That case, and `column_replaced_behind_two_views_stays_null`.

A reading of the producers' fixes in 4456 found no new fault. If a token's function fails in Python, the batch stays in doubt until it is sent again, as it did in the last release, which loses nothing.
In TypeScript that batch may now be skipped like a refused one, so `replay_of_once_refused_batch_doubles_rows` holds for it too.
