# 1022: A store that loses its last writes while no node runs

**The suspicion.** A log that loses its last entries while all nodes are down looks like a shorter log.

**What is found already.** The snapshots, the leader's address, the catalogs and the checkpoints vouch for the entries before them ([0623](0623-a-store-that-lacks-its-log-or-identity.md)), and so do running nodes ([0741](0741-running-nodes-vouch-for-the-log.md)).
That leaves the entries since the last checkpoint began, which is about a second of input.

**Why no fix is possible.** All nodes can lose power between any two writes, and must then start from what the store has. A store that has lost its last writes is, byte for byte, the store of such a power cut.
Nodes keep nothing else, so they can't refuse the one and accept the other. An object that vouches for an entry is written after that entry, and is lost with it. That is why [the guarantees](../docs/guarantees.md) require the store to keep what it has confirmed.

**What lost.**

- A second write after each entry, before the acknowledgement. It finds the loss only if the store drops the entry and keeps the later write. It is a second copy of the log in the same store, and doubles the log's writes.
- Segments as witnesses. The segment of the last acknowledged batch looks like one that was never sealed. And a staged segment is dated ahead, so one that was left over could keep a sound cluster from starting.
- Pages of history. A page is written only after a checkpoint, which vouches for more.
