# 3120: One analysis of frontiers, and one sweep that forgets

## Problem
Of 25 views that a careful user would write, with a watermark and a retention, 13 grew for ever. Each operator derived its own output's watermark while it ran, and only joins, window functions and fact indexes used one to expire rows.
So nothing could tell a user before the fact which views were bounded.

## Options
1. **Give the other operators the same method, and an index by time each.** Every stored row would get a second entry. The knowledge would still exist only on the workers, and `EXPLAIN` would need its own copy of the rules.
2. **Put the time first in each key, and drop ranges.** That is the cheapest way to forget. But it changes the layout of stored state, and a view over a retention can't be backfilled into a new one.
3. **Analyse the plan once, and sweep the state as it is.**

Only the third was built, so the others have no figures.

## Decision
The crate `bounds` gives each column of a plan a *frontier*: an expression over the tables' watermarks and the epoch's time, below which no later change can fall. The workers evaluate it in each epoch. The binder uses it for `EMIT ON WINDOW CLOSE`,
and `EXPLAIN`, the catalog and the console use it to say what bounds a view. The operators' own methods are gone.

An operator that can forget implements `Forget`, and the dataflow visits its vnodes in turn. A sweep reads 4 bytes of state for each byte that the operator receives, and 8 KiB more in each epoch. So its cost follows the input,
and what waits to be forgotten is about a quarter of the rest at most. Removals go through the journal like any other change. They emit nothing, so no answer depends on when a vnode was swept, and the sweep's position need not be saved.

Two kinds of view needed more than that.

- `SESSION` was a chain of window functions whose running sum reads a partition from its start. It has an operator of its own now.
- A window that ends at `max(ts)` has a frontier only because the table's newest time is never behind its watermark. The kernel expires its facts by that. A table with `idle` breaks the premise, so such a window keeps its rows there.

## Results
| | before | after |
| --- | --- | --- |
| state of sessions, duplicates and closed windows, after 1M events | 127 MiB | 66 MiB |
| the same after 4M events | 453 MiB | 66 MiB |
| their ratio, with a target of 1.1 | 3.56 | 1.00 |

These are single runs, and each figure is one sample of a state that rises and falls with the sweep: an earlier run ended at 33 MiB. `crates/dataflow/tests/it/forgetting.sql` lists each kind of view with the bound that it must be reported to have.
One test checks that its state is flat or grows only by its result, and another that its answers hold through faults and backfills.

Tidewater and the BI mix are no slower, and have the same digests. `engine_cost` gave 0.94M and 1.17M events a CPU-second against 0.92M and 1.03M, and 76,000 and 72,000 against 59,000 and 53,000. The gain on the BI mix is from other changes in the same build.

## Open questions
- Nothing is forgotten during a backfill, since old batches come behind the present watermark. A new view's peak therefore follows the retention. Replaying each batch's own watermark would mend that.
- A session that grows emits all its rows again. An aggregate by session could merge partial sums instead.
- A ranking by an aggregate keeps all its groups, and a `SESSION` that is grouped only by `window_start` has no frontier.
- The domain of a decorrelated subquery ignores a sliding window of the outer query. `EXPLAIN` reports such a view as unbounded, and a band between the two times mends it.
