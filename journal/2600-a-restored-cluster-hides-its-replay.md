# 2600: A restored cluster tells no gateway of the epochs that it replays

**Problem.** A restore renumbers the last checkpoint and the epochs after it to beyond all of the original's (journal 0242). Gateways showed them while they were replayed.
Twenty batches had been acknowledged, the last at epoch 25, and a query with `min_epoch=25` counted 0 rows at epoch 10439404777596. A pool that lagged in the backup showed old rows for as long as it took to catch up.

| option | outcome |
| --- | --- |
| Have the restore wait for a checkpoint of the newest epoch | Not built. A restore runs no workers, and a pool may have none. |
| Keep the old numbers up to the backup's newest epoch | Not built. It mends `min_epoch`, but a reader without one still sees less than the backup has. |
| Check a least epoch in each way of reading | Not built. There are many, and the next would be forgotten. |
| **Leave those epochs out of what the leader tells gateways** | Chosen. |

Every result is shown at an epoch that a pool's feed has published, and a feed publishes only epochs that the gateway knows. So one filter, by `Ledger::shown_from`, covers every way out and every pool.
The field is stored because a pool may take longer to replay than the ledger keeps recent epochs. A backup of format 2 passes through the same renumbering after its import.
A store that is upgraded in place may have been restored shortly before, so it gets its oldest recent epoch, which is never earlier than that restore.

**Two more faults of the kind, found by reading.** `/readyz` answered 200 before the first results whenever the cluster was `recovering` or `rebalancing`.
And a gateway took the time of the newest epoch for the present until the leader had told it better, and so judged its own clock to be wrong. A new leader may wait 10 s for other clocks, and meanwhile a backup of yesterday had a lag of zero.

**Price.** A restored pool shows nothing until it has replayed. After an ordinary restart of all nodes, replayed epochs are still shown, since they have their own numbers and their own lag.
