# 2840: A sink's backlog is ordinary state, and only checkpointed epochs are sent

## The problem

Nothing could be written out. An alert that came and went while its subscriber was away for 4 s was never sent. Workers keep a view's changes for 65 s and 64 MiB at most, and a sink needs every change for up to a week.
Checkpoints, teams and steps were all being redesigned at the same time.

## Where unsent changes live

Only the chosen design was built. The others lost on paper.

- **A gateway copies the workers' recent changes to the store.** Views that follow the clock change while no gateway is up, so either changes are lost or checkpoints wait for a gateway.
- **Workers write objects of their own with each checkpoint.** This needs a new kind of object for the collector and for backups, and an object for each worker, sink and second.
  It also can't say how a replaced view differs, since the old rows are gone. Its advantage is real: it would take no room on the workers' disks.
- **A hidden view of the changes.** It would be stopped together with its view, and a backfill would erase it.
- **Chosen: queues in `state`, in the vnodes of the view's rows.** Saving, rollback, moves, spilling, backups and collection needed no code. The log holds only a sink's position and lease, as marks of a producer.

A snapshot, a replacement and a resumed view are one operation: the old rows are kept frozen, and each vnode gets the difference to the new ones. A vnode can be compared late, by taking back the changes that were queued since.
So each thread compares 1 MiB in an epoch, and the result does not depend on that pace.

A view that is stopped goes back to the last checkpoint, and its later epochs are never computed again. A destination that had seen them could not be corrected. So only checkpointed epochs are sent, which costs a second or two.

## Numbers

`audit/promises/sink_speed.py` updates 100,000 rows a second of a view with 500,000, for 25 s. Two workers, the gateway, the coordinator, the destination and the load all shared three cores of a machine with a load average near 40.
PostgreSQL ran with `fsync = off`, and the broker was Tansu, in memory.

| Sink | Workers' cores | Gateway's cores | Screen's p50 | Screen's p99 | Sink's lag at the end |
| --- | --- | --- | --- | --- | --- |
| none, three runs | 0.44, 0.53, 0.49 | 0.08 to 0.09 | 102, 147, 104 ms | 323, 338, 357 ms | |
| PostgreSQL, three runs | 0.79, 0.80, 0.68 | 0.17 to 0.19 | 199, 158, 140 ms | 522, 449, 308 ms | 2.5, 3.7, 2.5 s |
| Kafka, beside the third | 0.88 | 0.63 | 111 ms | 289 ms | 2.5 s |

Both sinks kept up. The aim that the screen's p99 rises by under a tenth was missed in two of the three runs with PostgreSQL, which itself took 0.6 to 0.7 of the three cores.

Storing up to 512 bytes of rows behind their label, in place of a third table, took the workers' extra cost from 0.35 cores in the first run to 0.27 and 0.19 in the others. Pages were halved to 512 KiB in the same change.

A paused sink gathered 442 MB on two workers with `--memory 96MiB`, of which one was restarted. It then wrote all 1,250,000 rows once, in 29 s. The store's state fell from 326 to 46 MiB within 45 s.
The workers' peak was 271 MiB, and 248 MiB for the same large updates without a sink.

## Wrong guesses

- A sink to Kafka hung on large snapshots. We blamed the broker's metadata and added lookups, after which the test passed by luck. A profile then showed the reader asking the workers again and again:
  they refused any question about an epoch that they had forgotten, so every span that outlasted a checkpoint stalled for good. The simulator had hidden that, because its reader began afresh after each timeout. It now has slow readers.
- The first reader asked for one epoch at a time, at the cost of a pass over 4,096 vnodes. That would not keep up with 500 epochs a second, so one question now takes as many epochs as fit.

## Open questions

- When eight sinks began at once on Tansu, one waited for over 90 s with "another producer's transaction is open", although the others were idle. Before it reads its last receipt, a sink waits until the topic's committed end
  has reached its uncommitted end. Tansu is known to misreport ends, but that has not been shown to be the cause. Without the wait, a sink could miss its last receipt and repeat records. [Journal 2845](2845-sinks-where-features-meet.md) has the cause.
- A backlog that fills the workers' disks holds ingestion back. It needs a limit in bytes, or sorted runs that need not be cached.
- A sink's views stay in their pool's first team, and can't change pools or columns. The backlog could move as a view's rows do. Sinks have not been run beside splits and merges.
- Nothing has met Apache Kafka, whose fencing and aborted transactions the Kafka sink relies on.
- Measure the screens' p99 on a quiet machine.
