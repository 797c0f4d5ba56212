# 3800: One stuck replica kept every team's old checkpoints

The case `backlogs.spinning_fork_keeps_all_checkpoints` found it. Beside a fork that spun, a table of 1 MiB took 572 MiB of the store in three minutes.

**Cause.** The collector could not tell who had written a state object. So it spared all that were born after the oldest checkpoint of any replica.
The same rule kept the checkpoints within an epoch until its end, and the parts of checkpoints that never ended until another did.

**Fix.** A state object's nonce has 16 bits of its generation, 12 of its member's rank, and a count. Each index says from which count on its author's objects may yet be named.
An object that no checkpoint has, whole or partial, is spared only in such a range of a running member. Before the collector deletes state, it reads the log to its end, and spares the generations that its ledger did not know.
A nonce is only ever a reason to keep an object. So bits that wrap around and the random nonces of formats 2 and 3 need no mark, and can at worst keep some garbage.

**What lost.**
- A field in `ObjectKey`. Keys are inside sections, which an import never rewrites.
- A generation beside 44 random bits. With 300 objects in a checkpoint each second, two would share a key about once in twelve years. A count can't collide within a cluster's history.
- Comparing births with the author's checkpoint. All checkpoints within an epoch have one birth.

A backup's own collector has no log to read. It deletes young state only if that was in the backup before the ledger was loaded, since another backup to the same place may be under way.

**Cost.** `Index::pending` replaces `merging_since` in format 4. A round that deletes state takes about four more reads.

**Tests.** `log::tests::authors`, and the simulator's `garbage_is_collected_beside_a_replica_that_stands_still`. In every simulated run, the bucket now follows the log by itself,
and ends the run as soon as a whole, partial, kept or lent checkpoint lacks an object.
Planted bugs that left out partial checkpoints, or the members' ranges, were caught by 3 of 22 and 5 of 6 seeds.
The simulated test first passed under the old rule too, since its stuck pool lost its last view and was closed. It now keeps one.
