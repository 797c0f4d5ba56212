# 4160: What each of the late results needs

These known issues stay. We read the code behind each for a wrong decision, a needless wait or a loop, and measured none of them again. [4157](4157-a-crowded-machine-hid-a-slow-worker.md) and [4158](4158-a-lighter-table-kept-its-team.md) were of that kind.

| Issue | What it needs |
| --- | --- |
| Twins take half a minute to become one. | Up to 20 s of that tells a backlog from a load, which the leader can't see in the producers. The rest is the move. Twin B's workers would have to keep the state that they hold when they join A. |
| A large twin catches up slowly (C3). | Spare processors, or a replay that computes several epochs as one, as a fork does. Gateways compare twins epoch by epoch, so that needs a change there too. |
| Many `CREATE`s keep a pool from making teams, each `CREATE` takes longer, and a split or a merge pauses twice. | Planning and compiling only what has changed. A split needs a checkpoint of the newest catalog. |
| Successors have mirrored little when several workers are lost. | A second mirror of each vnode, which doubles that traffic. |
| A recovery follows the lost worker's memory (W23), also with state on disk (W7). | Reading state on demand while it is still being loaded, and faster reads of runs from the store. |
| Survivors that lack the memory wait 30 s for more workers (C10). | Loading state straight into sorted runs. Without the wait they swap, which [1770](1770-a-small-worker-swapped-for-nothing.md) found to be slower than a restart. |
| `RESUME` copies eight vnodes a worker in a slow step. | A kept checkpoint does not say how large its runs are, so time is the only measure of a step. It would have to store the view's state apart from the others'. |
| A one-way link or an explosion costs 2.4 s, and a leader's failing store 6 s. | These are the times to be sure, plus a replay. Shorter ones give up sound nodes, so the replay must get faster. |
| A large `GROUP BY` or `DISTINCT` uses few threads. | Placing an operator's state anew while it runs. |
| Courier misses 2 s on 300 workers (W22). | A lower cost of each epoch. [The runs](../docs/explanation/scale.md) have the figures. |

## Two that no speed mends

**Acknowledgements ahead of a costly epoch (C2).** [1795](1795-four-known-issues-looked-at-again.md) still holds: an epoch's cost is unknown until it has been computed, and to acknowledge only then breaks P28. The case needs a raised `--view-cpu-limit`.

**The twentieth worker (W10).** Twins and teams begin at some number of workers, and making them moves half of the vnodes or more. Whichever join reaches that number passes P45's bound, unless a pool never has them.

## The replay of five seconds (W8)

A checkpoint is put off beyond a second only while its replay would take under half a second. One second of input at full load takes longer than that, so the bound on the delay did not grow. The manual now states it as work.

## A forked view in a flood

The promise check's `overload` passed with default settings in both of our runs, before and after these fixes, at loads of up to 74 and 58. So we did not reproduce its breach of P40, and changed nothing.
By a reading of `seal/rations.rs`, a new fork's tables take all input until it is 3 s behind, which can be over a minute of its work. A ration from the start would also hold a bulk load back for a view that only spins. We did not build that.
