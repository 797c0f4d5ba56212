# 3579: A policy read an uncopied column as NULL

The case `policy_reads_uncopied_column` found it. With `USING (secrecy IS NULL)` on a column that had just been added, a token saw all rows until the copy ended.

`complete_from` looked at the query's plan, and a row filter is no part of that. It now takes the reader's filter too, for queries and subscriptions alike, so they get `copy_incomplete` until the copy.

The test is `replication::copies::policy_reads_uncopied_column`.
