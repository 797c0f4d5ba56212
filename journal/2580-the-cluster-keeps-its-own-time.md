# 2580: The cluster keeps its own time

[2620](2620-a-review-of-the-import-and-the-clocks.md) changes what a row from the future does, and what a duplicate is told.

## The problem

An epoch's time was the leader's wall clock, or the previous epoch's time if that was later. One second of a clock that was a day ahead therefore emptied
every window over `now()` and expired a retention of 12 hours. Time then ran 10% slow, so it took ten days to come right. The status said `healthy`.

Watermarks had the same fault from the other side. One row from a day ahead moved the watermark a day ahead, and all correct rows were late until then.

Both times only ever grow, and state is discarded by them. So the remedy must come before the mistake is logged.

## The options for the leader

| Option | One second ahead | A leader that stays ahead | A standby that is ahead takes over | One machine has all nodes |
| --- | --- | --- | --- | --- |
| Compare with the leader's monotonic clock | holds | can't say when to believe it | fails | holds for as long as it waits |
| The median of all nodes' clocks | holds | holds | holds, if it waits for them | fails: they are one clock |
| The store's clock | a directory has the same one | | | |
| Let time go back, and rebuild the views | the expired rows are gone | | | |

These were reasoned and not built. We use the first two together, in `coordinator/src/leader/time.rs`. The median says where time should be, and the monotonic clock lets no jump pass unseen.

A plain median was the first draft. It fails if one machine has most of the nodes, which is usual in a small cluster. Counting machines would need an identity for each, and containers hide it.
The rule that replaced it needs none: *while any clock still agrees with the cluster's time, it does not jump.* The price is that a cluster which began at a wrong time stays there for as long as one wrong clock is left. The status names the others then.

At first every new leader waited to hear other clocks, unless its own agreed with the last epoch. The simulator's seed 42, in which no two clocks agree, showed that this added a second to a failover.
A standby that has watched the log grow knows the cluster's time already, so only a leader that has just started waits now.

If all clocks jump, nothing can tell a mistake from a machine that has slept. Never following would leave `now()` hours behind after each night of a laptop. We wait for as long as the jump is large, and at most five minutes.

## A jump ages no row

We first thought that being behind was harmless. It is not: rows that are sealed while time is behind get an old stamp, and the jump that corrects it would expire them at once.
So an epoch records each jump as a `Leap`, and `Timestamp::ago` leaves leaps out. Retention then goes by time that has really passed, whatever the clocks did while the cluster ran.

One leap for each table, merged with the one before, was tried on paper. A backfill goes by the retention as of its own beginning, and merging moved that horizon under it. A list is exact, and is empty in nearly every cluster.

Downtime does count. A cluster that starts on a single machine whose clock is wrong is the one case that is left, and the manual says so. Not counting downtime would close it for retention, but not for windows, and would keep rows for longer than their table says.

## The watermark

A row's time counts as at most its epoch's time. The alternative was to ignore every row from the future. That protects a replay of history better, but a table whose senders all write local time for UTC would never move its watermark, and its state would grow for ever.
With the cap, a wrong clock does no more than a right one would.

## Telling the sender

Which rows are late depends on the epoch that takes the batch, which the gateway learns last. It keeps the batch's event times until then. A write names its oldest time, and the leader announces the watermark of each epoch that has late rows, before the verdicts. An epoch without late rows costs no message.
A batch that is acknowledged as a duplicate has no count, since the log does not keep one for each batch.
