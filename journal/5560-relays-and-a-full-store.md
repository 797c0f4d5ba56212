# 5560: Relays and a full store

An independent test of [relays](5262-relays-in-place-of-frequent-checkpoints.md) found no lost or wrong row. It found two ways for a directory that fills up to stay full.

## What was wrong
| Case | Cause | The mend |
| --- | --- | --- |
| `relayed_view_outlasts_its_drop` | A checkpoint that the store refuses is replaced after a `DROP` by one without the dropped state. But tails go into each checkpoint as they are, so none ever fitted. | If a refused checkpoint has tails of an older catalog, the next generation starts from the last checkpoint. |
| `relays_outgrow_the_store` | Batches leave at most 64 MiB for checkpoints, and only a checkpoint lets go of batches. The changes of 30 s need not fit into that. | Relays end, and no checkpoint is put off, once a worker's tails and journals take a tenth of its share of the room. |

Both cases stood on 128 MiB with default settings, and were gone with `--checkpoint-interval 1s`.

We could have left dropped operators out of the sums instead. That would save the replay, but the sum knows no catalog, and the views' recent changes would need the same. It happens only when the store is full.

The second mend took three tries. Tails as large as the room came too late, since batches take that room while the checkpoint is written. A tenth of it was still not enough: a lightly loaded team saves only every 5 s even without relays, and 45 MB came in that time.
So that fault is older than relays, which made it six times as easy to meet. A journal has only what a change replaces, so input that only adds keys is still judged by the tails alone.

## What held
Nineteen views were compared with DuckDB on real processes, through subscribers that stayed, resumed from before a fault, or began after it. They had joins, rankings, windows over `now()`, a watermark and expiring rows. Nearly every fault came 6 to 30 s after a checkpoint.

- **Faults:** one to three workers killed, together or up to 2 s apart; frozen workers and leaders; a worker with the leader; leaves and joins with kills; large batches; all nodes.
- **Beside those:** views and indexes made and dropped, a fork, a stop and its `RESUME`, a webhook sink, a second pool, a change of an expiry, the first spill, transfers between accounts, a restore, `set-time`, and an upgrade from format 4.
- **Sizes:** three or four workers of one to three threads, with 80 to 380 MiB each. A build that keeps copies of any state ran 18 workers in one team, and 22 through splits, twins and merges.

Without a fault, a new sink's first event came within 0.7 s, and a `CREATE` or an `ALTER` ended within 0.5 s. The load was under 3,000 rows a second, so this says nothing about tails of gigabytes.
