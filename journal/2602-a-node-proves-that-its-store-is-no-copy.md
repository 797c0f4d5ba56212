# 2602: A new process proves that it reads the leader's store

**Problem.** A MinIO that starts from a snapshot of another's disk keeps the times of its objects, so the guards of journal 1181 took it for the original. A clone of a machine does the same for a directory.
A gateway on the copy read the original's new rows, and a worker on it was given vnodes.

| option | outcome |
| --- | --- |
| Read the leader's newest entry on every connection | Not built. Each failover would wait for one more read. And a copy has that entry too if the log has stood still since it was made. |
| The node writes a token, and the leader reads it | Not built. It would also refuse a replica that is kept up to date. But it makes garbage, and the leader would read once for each node. |
| **Once for each process, read an entry that was proposed after it connected** | Chosen. |

A process that was admitted once reads a living store. It shows each later leader the nonce that this leader published with its address, in the message that it sent first anyway. So a failover has no new step, and the simulator's limits for one are unchanged.
A wrong nonce only leads to the challenge. The leader tells waiting nodes to wait four times a second. Otherwise, on a store that takes 1.5 s for an entry, they would dial again before their turn for ever.

**The challenge alone was not enough.** A coordinator on the copy takes it over, since its log does not grow. It then reached the original in two ways:

- It told the original's leader of its higher term, which deposed that leader. That message now has the number of the term's first entry, and a leader ignores one that it has itself written.
- Its ledger names the original's workers, and it gave their addresses to its gateways, which read from them. A leader now names a pool's members only once one of them has called it.

**Guards that stay.** We looked for one that this makes needless, and found none. The store's place and the time of `origin` refuse a copy even while the original is down or out of reach.
They are also all that keeps a whole cluster on a copy from using the original's replication slots and cached files, since it has the same id.

**Price.** A new process joins one log entry and one read later, and not at all while the log can't be written. A replica that is kept up to date may pass the challenge.
The simulator's joiner that gets stuck was given 150 ms in place of 100 ms to say hello. That was needless, and journal 2660 takes it back.
