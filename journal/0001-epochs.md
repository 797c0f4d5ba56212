# 0001: An epoch is decided before it is computed

**Problem.** Exactly-once engines usually show a result once the checkpoint that holds it is durable. With 300 workers that
is the slowest of 300 uploads: we measured 0.35 to 0.9 s for a checkpoint on a store that wrote one small object in 20 ms.
Freshness would have been that, plus the interval.

**Decision.** One log entry lists an epoch's batches, time and watermarks, and every view is a pure function of the log. A
result can then be shown as soon as it is computed, since a replay gives the same one. On a like cluster an epoch was
computed 60 ms after its entry.

**Price.** Two store writes in a row (segment, entry) before any work starts, and no operator may depend on arrival order, a
clock or placement. That rule shaped float sums, ties, watermarks and errors.

## How long is an epoch?
The starting design said 200 ms. An event waits half of that on average, and all of it at p99, which was the largest single
part of its delay. But each epoch has a fixed cost: barriers, a question from each gateway, and rewriting the hot rows of
each view. On 50 machines of 6 workers at 2M events/s, runs of 15 s:

| least interval | p50 | p99 | workers' cores |
| --- | --- | --- | --- |
| 100 ms | 216, 215 ms | 426, 530 ms | 19.4, 20.1 |
| 50 ms (one run) | 199 ms | 1,273 ms | 27.0 |

Halving it bought 16 ms at the median for a third more CPU, and that one run's tail was worse. We kept 100 ms. The interval is
only a minimum: with three epochs open, the next waits for one to finish (for 800 ms at most). So under load epochs grow by
themselves, and their fixed cost matters least when throughput matters most.

We did not merge epochs in a replay, although it would be faster. One gateway may have shown an epoch that another has not,
and a subscriber who moves between them needs a delta that starts exactly there.

## Admission
A bound in rows or bytes can't serve both a count and a join that multiplies rows. The bound is a second's worth at the
measured rate, scaled up while the workers are mostly idle. Our first guess for where it starts was 100,000 rows for any
cluster; 300 idle workers then had a p99 above a second for the first two seconds of every run. It now starts from the
number of members. [0007](0007-the-window.md) goes on from here.

## Deleting the log without reopening it
A leader may stall just before it creates entry *n*. If its successor goes on, and *n* is collected, that create succeeds.

| option | why not |
| --- | --- |
| Delete only old entries, and trust a create that was quick | A suspended virtual machine's clock may stand still |
| Check that entry *n*-1 is still ours | Our own hedged write of it may land late, and reopen that too |
| One boundary object, overwritten | A stalled collector's write can move it back |
| **A marker for each block of 256, never deleted** | Chosen. It costs a read after each write, and a tiny object every half minute |

## Batches that overtake each other
A producer with several batches in flight got a 409 for one that arrived before its predecessor: 943 of 21,828 batches were
sent again in one run, each after a wasted round trip through the store. The coordinator now holds such a batch for up to
500 ms. In later runs none of 24,048 was, though on a faster store.
