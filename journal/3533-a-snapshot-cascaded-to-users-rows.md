# 3533: A snapshot cascaded to the user's rows

## Found by
The case `handovers.snapshot_cascades_to_users_rows`. A sink was created again, and all 100 rows of a table that referred to its own were gone.

## Cause
A snapshot deleted every row and inserted it again, which set off `ON DELETE CASCADE`.

## Fix
A snapshot leaves the rows that a foreign key refers to, updates those that it has, and deletes the rest at its end. That deletion and those of ordinary commits go through one function, which locks the rows and fails if a cascade would reach a row outside the sink's tables. The test then showed that a cascade between two tables of one sink spoiled the checksum, so the rows that go are now counted before any table changes. The check was first one more join, with which 25,000 deletions took 53 s.

Updating all rows in place was not taken. Old values would stay in columns that the view has lost, and could collide in other unique indexes.

## Cost
A sink waits where a cascade used to follow a row that left the view. It needs `SELECT` on the tables that refer to its own. A chain of cascades is followed through each foreign key only once, so not down a table that refers to itself. What triggers and rules delete is not examined.

## Test
It is tested by `sink_destinations::snapshot_cascades_to_users_rows`.
