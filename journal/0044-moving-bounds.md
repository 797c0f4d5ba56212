# 0044: A moving bound costs the rows that cross it

**Problem.** `seen_at > now() - '5 min'` and `value > (SELECT avg(value) ..)` are semi joins with a right side of one
row, which is replaced in every epoch. Its retraction and its insertion each visit every left row on their side of the
bound, and nearly all of that cancels.

**Options.** An operator of its own for `column < bound`; or let the join notice. The first covers less than people
write, such as `status = 'open' OR seen_at > now() - '1 day'`, and the same with keys.

**Decision.** The join orders its left rows by the compared expression. If the condition reads the right row only by
comparing it with that expression, under any `AND`, `OR` or `CASE`, then two right rows can differ only for left rows
between their values. Just those are tested, with the whole condition. Anything else falls back on the plain probe.

`shipments` above their average value: 6M events, 15 epochs, 4 members, alternately, on a shared machine. Answers were
equal. The plain probe's cost grows with the table, so a longer run widens the gap.

| | CPU s in the join's level | state |
| --- | --- | --- |
| plain probe | 1.99, 1.67, 1.37 | 160 MB |
| only what crosses | 0.37, 0.52, 0.44 | 90 MB |

`now()` has a watermark like any time, so rows that it has passed [expire](0042-expiry.md), also those that match for
good. And it is known to be one row, so matches need no counting (a783d62). On a five-minute filter of pings that took
the state from 407 to 226 MB, and the rate from 1.28, 1.87, 1.36M events a CPU-second to 1.65, 1.84, 1.94M.

`EXISTS` over one inequality with many right rows becomes the same case: the planner keeps each key's extreme row.

**Price.** Each such filter keeps its rows in trees, which are the slowest thing in the state. Two different
expressions compared with the bound need two joins. If the bound's value is in the output, every row does change.
