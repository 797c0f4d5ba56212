# 4460: A user's row passed for one that her view hid

**Found by** [a test of the fix 4451](4456-what-a-test-of-these-fixes-found.md), with the case `hidden_null_key_deletes_users_row`.

**How it showed.** A sink wrote a row with NULL in its key to a PostgreSQL view, whose filter hid it. The user had a row with that key too. The sink later deleted hers, and left its own.

**Cause.** The check that a written row is shown asked only whether any row has its key, and no index makes such a key unique.

**Fix.** Before it writes, the sink counts the shown rows that have such a key and that it does not replace. Those no longer count as written rows, so it waits at the hidden one before anything is lost.

**What lost.** Looking by all values would stop a sink whose rows a trigger alters. Waiting at any second row with the key would stop one that works well beside the user's rows.

**Cost and limits.** A commit that has such a key for a view takes one more query. The sink also waits if a trigger writes its new row over the user's.
A row that the filter hides later still counts as one that others have changed, and the manual warns of that.

**Tests.** That case, and `hidden_only_row_deletes_users_row` for a view that can have only one row.
