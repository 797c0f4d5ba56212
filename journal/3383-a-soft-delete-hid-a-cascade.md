# 3383: A soft delete hid a cascade

An independent test of journal 3900 found it, as `soft_delete_hides_cascade`. A trigger kept one row from being deleted, and a cascade deleted another that its view still had. PostgreSQL had then deleted as many rows as the sink had asked for, so the commit went through.

After its deletions, a commit now counts the rows that are still there, and expects so many fewer. That costs one more query for each table that loses rows.

The same test found `tables_apart_let_cascade_wipe_users_column`. A cascade deleted a row, the sink put it back without the user's own column, and the comparison of whole tables looks only at the view's columns. No comparison now excuses more deletions than were asked for.

It also found `soft_delete_hides_truncate`: spared rows left the table's checksum, which then said that the sink had no rows to lose. They now stay in it, except in a snapshot or a table with rules.

The tests are the three cases.
