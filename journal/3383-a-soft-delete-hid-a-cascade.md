# 3383: A soft delete hid a cascade

An independent test of journal 3900 found it, as `soft_delete_hides_cascade`. A trigger kept one row from being deleted, and a cascade deleted another that its view still had. PostgreSQL had then deleted as many rows as the sink had asked for, so the commit went through.

After its deletions, a commit now counts the rows that are still there, and expects so many fewer. That costs one more query for each table that loses rows.

The test is the case.
