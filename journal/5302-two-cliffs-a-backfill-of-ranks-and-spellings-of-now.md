# 5302: Two cliffs, a backfill of ranks and more spellings of `now()`

## A backfill whose every step costs as much as its state

**The problem.** Each step of a backfill of `rank()` changes the ranks of nearly all rows that are built already. The coordinator shrank a step whenever its epoch was slow, which made it no quicker. Steps fell to 2,000 rows, and the build was quadratic.

| Option | Verdict |
| --- | --- |
| Such an operator only stores its input until the build's last step. | Not built. Each operator of the kind would need it: unbounded windows, `ntile`, `mode`, the collecting aggregates, and a join to a subquery that each step moves. The last step must also be one that can't get a view stopped. |
| Never shrink a step if shrinking did not help. | The build stays quadratic, with a larger constant. |
| **Find a step's fixed cost, and grow steps while that is most of their time.** | Built. It knows nothing of operators. |

A line through the rows and times of the last two steps gives the time of a step without rows. While that exceeds both the wanted time and half of the last step's, steps double. A step that is too slow at the least size is followed by one of twice the size, to get a second point.
Steps then grow in proportion to the state, so all of them together cost a few times the last. A step takes at most about three times what the least one would, so other views wait longer for each step and far shorter in all.

The rule is off where epochs took over 800 ms before the build, since the fixed cost there is a queue. Memory bounds a step as before.

The case `backfill_ranks_all_rows_in_every_step` ranks 800,000 rows on one worker. In one run it took 6.9 CPU-seconds as a backfill, against 3.0 if the rows come after the view. It had taken over 48, and had not ended. The other operators of the kind were not run.

## Spellings of a window

**The problem.** A filter is cheap only if the row's own value stands alone on one side of its comparison with `now()`. Otherwise each tick visits all rows.

`clock_terms.rs` solves such a comparison. It moves the terms of exact sums, adds a row's span to the row's time, and splits a `coalesce` into two cases. The new sum of a time and a span saturates, so it fails for no row that the written one accepted.
The binder leaves out the `least` and `greatest` of an `OVERLAPS` whose ends are known to be in order.

We then tried five more conditions, each of which compares two columns with `now()`. All were slow too, even `starts <= now() AND ends > now()`, since a join keeps its rows in one order. Each further column now gets a join of its own. Within an `OR` that is the join which records a comparison's outcome elsewhere in a query.

These are the cores that one worker used, with 200,000 rows and an update every 0.2 s. Each is one run of two seconds on a busy machine.

| Condition | Before | After |
| --- | ---: | ---: |
| `(at, at + INTERVAL '1 hour') OVERLAPS (now(), now())` | 0.34 | 0.07 |
| `extract(epoch from now()) - extract(epoch from at) < 3600` | 0.22 | 0.06 |
| `now() - at < minutes * INTERVAL '1 minute'` | 0.16 | 0.04 |
| `at > now() - minutes * INTERVAL '1 minute'` | 0.18 | 0.02 |
| `extract(epoch from now()) * 1000 - ms < 3600000` | 0.21 | 0.08 |
| `coalesce(at, now()) > now() - INTERVAL '1 hour'` | 0.14 | 0.04 |

The conditions with two columns were run once each in `engine_cost`, over about 22,000 orders. These are the CPU-seconds of 100 small epochs, with their input.

| Condition | Before | After |
| --- | ---: | ---: |
| `placed <= now() AND promised > now()` | 0.24 | 0.19 |
| `placed <= now() AND (delivered IS NULL OR delivered > now())` | 0.68 | 0.25 |
| `placed > now() - INTERVAL '1 minute' OR promised > now()` | 0.52 | 0.36 |
| `(placed, promised) OVERLAPS (now(), now())` | 0.83 | 0.41 |

**The first version for two columns made things worse**, with right answers. A later pass put the joins together again, so the rows were doubled for nothing. Only the measurement showed it, and the plans are now in `plans.txt`.

**Still slow:** a span in a column of type `interval`, which may have months, and sums of floats, such as those of `date_part`. Neither can be solved exactly. Bisecting each row's condition over time would need no algebra, but costs some fifty evaluations a row, and needs a proof that the condition is monotonic.

**What changed for users:** a sum of integers with `now()` in it is computed exactly, so one that would overflow as it is written gives an answer.
