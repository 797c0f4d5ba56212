# 3281: A replacement over a history, and an enum's order

## A replacement dropped matches
Replacing a view that read a table's `history` backfilled it without asking, and so lost its matches with versions that had left ([3130](3130-histories-outlast-stops.md)). Only the workers know whether any has.

Always asking for `history = 'discard'` would be safe. But with a history of 400 days it would refuse every edit for over a year for nothing, and teach people to write the option without thought.
No version leaves before it has been superseded for as long as the history says, so none leaves a history that is younger than that. The ledger now keeps the time at which each history began, and forgets it for good once the history has reached its length. The check for retentions asks for that too.

We went through the other statements that build a view again. A new pool, `TRUNCATE`, new labels and the replacement of a source were refused already, and `RESUME` and an unchanged query keep the state.
We had taken a namesake in another schema to do so too, and the test proved us wrong. Once a table had gained a column, the same query got a wider plan and was backfilled, so a swap of schemas dropped its history, also over a retention. The older view is now planned again for the comparison.
A keyed row that expires is deleted, so it leaves running views too, and a backfill loses nothing by it.

## An enum sorted wrongly
If PostgreSQL renamed two labels into each other's places, the table was copied again, and its new values were sorted by the old list.

The source could set the labels itself. But that backfills views, which may be refused for their history, and it changes what a constant in a view means. So the source now treats it like a lost column: the tables keep their rows and wait, and the problem has the statement to run.
The labels that both sides know must be in the same order. Any other label can't sort wrongly, since ordering by it is an error. `CREATE TABLE` and `ALTER COLUMN .. TYPE` are checked in the same way, so a list that was mistyped is refused too.

## Open questions
- Between the `ALTER COLUMN .. TYPE` and the end of the new copy, the old rows sort by the new list. `source_lag_ms` shows that they are old.
- A history in which no row was ever changed still needs leave once it is old enough.
