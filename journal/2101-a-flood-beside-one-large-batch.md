# 2101: A flood beside one large batch stops a view

Cases: `workers.large_batch_stops_flooded_view_that_spins_in_several_stages`, which is fixed, and `workers.large_batch_stops_flooded_view`, which is [a known issue](../docs/reference/known-issues.md). [1798](1798-a-flood-among-large-cheap-batches.md) had suspected the first.

**How it showed.** Twelve batches of 64 costly rows met one of 20,000 rows that the view filters out. With real processes, three kinds of view were stopped, and none of them was without the large batch. That breaks P57.

| The view | Now |
| --- | --- |
| is over a retention, and is costly both below and above an aggregate | goes on |
| is over a retention, and is costly above a join that finds two rows for each | is stopped |
| is not over a retention | is stopped |

**Cause.** The supervisor does not know which batch a row is from. It applies the view's pace to the largest batch, unless the other batches have enough rows to account for the work. A trial added up the rows of all stages for that, so each row counted several times.

**Fix.** A trial counts the rows for each operator.

**Test.** `large_batch_stops_flooded_view_that_spins_in_several_stages`, in `dataflow/tests/it/blame.rs`.

**Cost.** A view that does spin on the large batch, in several operators by turns, is stopped once one of those has had as many rows as the other batches. It used to be once all together had.

## Why the rest stays open

Above a join the count is one of pairs, and outside of a trial it is one of calls of functions ([1151](1151-one-call-or-many.md)). Nothing bounds how many of those one row makes.
So the counts are the same for a flood beside a cheap batch as for a view that spins on the large batch beside cheap producers. Giving the first the limit for each small batch gives it to the second too.
Twenty producers would then let a runaway hold up its pool for 40 s in place of 2 s, which breaks P58 and is worse than a stop that loses no rows.
A fix must know each row's batch, through the operators that gather rows and through shuffles. We did not build that.
