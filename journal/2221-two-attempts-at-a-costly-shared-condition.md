# 2221: Two attempts at a costly condition below a shared join

Case: `caveats.costly_filter_stops_sharers`, which stands. [2140](2140-ten-caveats-that-are-bugs.md) has the cause.

We built two changes of the planner. It can't know what a condition will cost, so both took a condition for costly if it calls a named function on text.

1. **Leave it out of the `OR`.** `implied` ignores such a condition, unless all readers have it. Only its own view then evaluates it, above the join.
2. **Give its view a join of its own.** `Normalizer::side` keeps such a condition below the join. One that can fail passes the rows on which it does, and is tested again above, so that the errors stay the same.

With either, the case stopped only the costly view. But both make views that work today much larger. We measured six views that join 500,000 facts to 50,000 keyed rows, each with another selective `note LIKE '%..%'`.

| Planner | State of the one worker |
| --- | --- |
| As it is | 10.0 MB |
| Without the condition in the `OR` | 33.7 MB, since the join keeps every fact |
| With a join for each view | 27.2 MB, since each keeps a copy of the other input |

The first grows with the facts, and the second with the other input and the number of views. Either could get a view stopped for its memory that fits today, which is no better than the bug. So neither was kept.
A shorter list of functions, such as `repeat` alone, would pass the case and leave the bug: a pattern or a hash is as costly on long texts.

A fix without that cost belongs in the workers. They would have to time each alternative of the `OR`, charge it to the views that it came from, and take it out once those are stopped. The graph does not record whose an alternative is.
Narrowing does not take one out either, since it only adds a filter after it, and does not apply to star joins. That was not built, for lack of time.
