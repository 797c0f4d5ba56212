# 0501: A view answers only for its own pairs of a shared join

Cases: `workers.sharer_of_dear_join`, `workers.sharing_is_the_culprit`, `workers.sharer_with_arithmetic`.

**How it showed.** A view of 100 pairs was stopped with the view whose join it shared. On a slow processor that failed
`a_view_that_only_shares_an_exploding_join_goes_on_and_keeps_what_it_covers`. And twenty small views were all stopped when the join that they shared without their filters exploded.

**Cause.** Sharers were spared only if the greatest charge was that of the exploding join. The time that the join took before it was seen to explode was another charge, which named all of its views,
and which of the two was greater depended on the processor. Sharers were also judged only against each other, so if none wanted the pairs, all were equally guilty.
And a filter that can fail, such as one with a `+`, counted as wanting everything.

**Fix.**
- A join is sampled from the first time that it reads a stored row again, before its condition is applied. All of its time is one charge.
- A view answers for that charge in proportion to the sampled pairs that it wants. A view over a table with a retention is stopped only if it would have passed the limit with the join to itself.
- If the readers' filters would rid the join of most of its pairs, it is narrowed first and no view is stopped. The request goes through the log as the stop of a `ViewId::narrowing`.
- A filter that can fail wants the rows on which it passes or fails.

**Tests.** `blame::sharer_of_dear_join`, `blame::sharing_is_the_culprit` and `blame::sharer_with_arithmetic` in `dataflow`. Each runs on simulated processors of three speeds, with and without a retention.

**Cost.** A runaway over a table with a retention is found later, since the time of its sharers no longer counts against it. Some joins can't be narrowed, as when one view filters only the left side and another only the right.
If none of their views wants many of the pairs, the pool waits for up to 16 times the limit, or until the join is done if the views have a retention. Each `CREATE` builds a narrowed join again, unless its tables have a retention.
