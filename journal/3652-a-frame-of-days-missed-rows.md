# 3652: A frame of days missed rows where the clocks change

The case `answers.daily_frame_keeps_deleted_rows` found it: a view kept three rows of an empty table.

**Cause.** The search for the rows that a change concerns ended at the first whose frame did not cover it. But a day before a later row can be earlier.

**Fix.** The search goes on for twice the difference between the zone's greatest and least offset, which bounds how far such a limit can fall. Forgetting keeps those rows too.
Taking such frames not to slide would have cost a whole partition for each row, and changed which stored windows have marks.

**Cost.** About four hours more of rows for each change in Berlin, and none in UTC. PostgreSQL never moves a frame back, which is now a listed difference.

**Test.** `daily_frame_keeps_no_deleted_row`.
