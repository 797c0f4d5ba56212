# 0242: A backup is a store whose log is one snapshot

**Problem.** A store could only be copied while every node was stopped. Under a running cluster the collector deletes objects that the copied log names.

| option | outcome |
| --- | --- |
| Have the cluster keep its objects for the backup, under a lease | Not built. It needs a leader and the right to write, and a backup that dies holds garbage until its lease ends. |
| Copy everything, the log last | Not built. Objects that were made during the copy are missing. |
| **Read the ledger, copy what it needs, and move on to a newer ledger if an object has gone** | Chosen. |

What a ledger needs is what the collector would spare, and the same function answers both questions. So a new kind of object can't be left out of backups without
also being deleted from the store. The ledger is written last, as a snapshot, and the collector then clears out the backup's own garbage.

**Epochs after a restore.** The original may have gone on after the backup, so one epoch number could mean two things, and a subscriber who resumed got deltas for
rows that she did not have. Putting the cluster's id into `after` would have changed every client. Instead a restored cluster numbers its epochs from the
milliseconds since 1970, which the original does not reach at less than one epoch a millisecond. An old `after` is then simply too old, and gets a snapshot.

The simulator takes backups during its faults, and checks that each is whole and has every batch that was acknowledged before it began. In 5,000 seeds it took 90,634, and none failed.

**Price.** (Journal 2601 has since added the lease.) A backup that is much slower than the cluster rewrites its state may need many rounds. Objects are copied whole, and their checksums are only checked when they are used.
