# 0581: A swap does exactly what was staged, or nothing

**How it showed.** In `swap_overwrites_new_table`, a swap took the id of a table that was created meanwhile, and that table vanished. In `swap_reads_the_wrong_column`, a view kept a plan for a table that had been dropped and made again, and summed the wrong column.

**Cause.** The swap applies the statements again, by name, to a later catalog. It compared only the resulting views with the staged ones.

**Fix.** Staging records the ids that the request takes, and the older relations that it changes. The swap must take exactly those ids, make tables and views that equal the staged ones, and change no other relation.
A request that is applied beside a pending one tries the swap on a copy, and gives the pending one up at once if that fails.
Storing the finished catalog in place of the statements was rejected: it would have to be merged with later changes, and its version stamps rewritten.

**Tests.** `swap_overwrites_new_table_no_more`, `swap_reads_the_wrong_column_no_more` and `a_swap_goes_ahead_beside_unrelated_changes`.

**Cost.** `DROP` and `CREATE TABLE` beside a pending swap plan that request once more. A request whose `IF EXISTS` or `IF NOT EXISTS` would now do more than was staged fails, and must be sent again.
