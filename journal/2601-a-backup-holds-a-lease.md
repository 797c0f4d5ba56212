# 2601: A backup holds a lease, whose name is its claim

**Problem.** Journal 0242 chose to let the collector go on under a backup, and to begin a new round when an object had gone. Over a link that is slower than the checkpoints, no round ends.
A state of 132 MB under 3,000 edits a second needs 66 s at 2 MB a second. After 180 s the backup was in its third round, had sent 371 MB, and had given no error.

| option | outcome |
| --- | --- |
| Copy to the local disk first | Not built. It needs room for the whole store, and does nothing if the slow link is the one to the cluster's store. |
| Ask the leader to keep the objects | Not built. A backup would need to reach the nodes, and the claim would have to outlast a change of leader. |
| Stop collecting while there is a lease | Not built. The store would grow by all that is written during a backup. |
| List the objects in the lease | Not built. A coordinator can't hold the names of all segments. |
| **An empty object whose name has the end of the backup's log, and its newest object of each kind** | Chosen. The same backup took 75 s, one round and 163 MB. |

The collector spares garbage that is no newer than that, unless it had found it already by a ledger that the backup's includes. Without that exception, backups that follow each other without a break would keep old garbage for ever.
A backup claims everything before it loads the ledger, and the collector lists the leases after it has judged. So there is no moment at which an object can slip through.

Each renewal is a new name, and the collector deletes a name in the seventh round that sees it. So no clocks are compared, and nothing is read.
That, and the place in the log's folder, matter in a directory: a backup may run as root, and a file or folder of its own might be closed to the cluster.

**Rights.** A backup has so far needed only to read the store, and scripts may rely on that. So the lease is tried once for each renewal, and its failure is no error. The rounds of 0242 remain, also for a backup that was paused for longer than its lease.
Without a lease, a backup now gives up after five rounds in a row that missed no fewer objects than its best.

**Price.** The collector lists the log's folder once more in each round. The store may grow to about twice its size during a backup.
