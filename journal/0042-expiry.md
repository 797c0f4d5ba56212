# 0042: Expired rows go without a trace

**Problem.** An interval join should forget what is behind the watermark. The plain way is a second index by time, from
which to delete. That doubles the state, and each deletion is a probe, a journal record and checkpoint bytes. We did not
build it.

**Decision.** A row may expire only when it can't matter, so it need not go at any particular time. The operator orders
rows by the compared value and declares a bound. Once no restart can return to before that epoch, the table sweeps whole
shards in turn, two bytes for each that it has gained, and journals nothing. A checkpoint may bring expired rows back,
and a retraction may leave a negative count: the join's condition is false for both.

The bound comes from the condition itself. `o.t BETWEEN i.t AND i.t + 30 min` is solved for each side, and the lower
limit, taken at the other side's watermark, is the horizon. A key that is a timestamp counts as such a range. Months are
never solved for, since adding one is not monotonic.

An outer, semi or anti join with a condition counts each row's matches, rather than probing again to see if any is left:
they may have expired before the row does.

Tidewater's `visits` over two hours of event time: 240M events, 4 members, alternately, on a shared machine. The figures
include the `shipments` table, and answers were equal.

| | state | CPU s in the join's level |
| --- | --- | --- |
| no expiry | 2.70 GB and growing | 38.2, 39.7, 39.1 |
| sweeping | 1.64 GB | 40.6, 29.7, 36.2 |

**Price.** Expired rows linger until their shard's turn, and a sweep reads live rows too. Its cost follows what is added,
not what expires, which is the same in a steady state. An index that has stopped growing is cleared in 128 steps.

**A wrong guess.** A table that has just been loaded has "gained" all of its size, and would have been swept whole in
the first epochs after a recovery. A sweep is now at most an eighth of the table (c2e74a4).
