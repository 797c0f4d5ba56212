# 4013: The console called a broken cluster healthy

**Found by** a review of the console in Chromium.

| What it showed | Cause | Fix |
| --- | --- | --- |
| `healthy` for ever, after the address `#/views/100%`. | An error in drawing ended the polling. | Such an address opens. Any error in drawing marks the page as old, and the polling goes on. |
| A dead pool as healthy, and none of its moves. | It read only the fields of the default pool. | The header has the worst state of any pool, the banner names a pool without workers, and all moves are listed. |
| Dead workers in the count, and "store or network" as the cause. | The console and the status took the owners of vnodes for alive. | Both leave out those that are down. |
| Active workers, without a coordinator. | That was the last word that it had heard. | Their states are unknown, and the table is dimmed. |
| An idle worker and no trouble, beside a fork that was far behind. | The status left out the work of forks. | `busy` includes it, and the diagnosis names late forks and pools. The table of teams fits at 1,280 pixels. |

**Cost.** A worker that runs a fork now shows as busy, although the fork gives way to other views.

**Test.** `console::a_fork_a_dead_pool_and_a_lost_coordinator_are_named`, which kills real nodes.
