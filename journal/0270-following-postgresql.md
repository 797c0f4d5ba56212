# 0270: A transaction of PostgreSQL is one batch, and a copy mends whatever the stream can't say

**Problem.** A table that follows PostgreSQL must apply each change once, and show each transaction in one epoch over all tables.
Kafka's records already counted once, because a partition is a producer whose sequence numbers are offsets. But a batch had one table,
one operation and at most 64 MiB, and a keyed table knew only whole rows.

**Decision.** A slot is one producer whose sequence numbers are LSNs, and a batch became a list of writes.
- Writes may be *staged*: stored ahead, 8 MiB at a time, and named by the batch later. The collector takes a segment for an orphan
  after 300 epochs, so a staged one is named as if it were born 72,000 epochs ahead. That needed no change in the log. Its price is
  that such segments stay in the store for two hours or more.
- A batch can set *marks*, which are other producers' positions. A table's mark is a fingerprint of its definition when it was copied,
  so "this table has been copied" is sealed together with its rows.
- PostgreSQL gives a slot to one connection, so no election of our own is needed. With `wal_sender_timeout` set to 5 s for that
  connection, a frozen gateway loses it. If it wakes up, the log refuses its batch, since the position has moved.

**Unchanged TOAST values.** An update leaves out large values that it does not change. Four ways were considered, and only the last was built.
- Require `REPLICA IDENTITY FULL`. It changes the user's database, and multiplies its log.
- Read the value from PostgreSQL. It would be of a later moment, so an epoch could show a row that never existed.
- Read it from our own table. That is a round trip to the workers for each such update, and must wait for earlier batches to be computed.
- Let the keyed table merge: `Operation::Update { kept }`. It costs other writes one look at each record's first byte.

The merge can't help when the key changes too, since the old row is in another vnode. That case copies the table again.

**One remedy.** A new column, a rewritten table, a truncated partition, a value that does not fit and a slot that was made anew all have
the same cure: `Operation::Clear` and all rows, in one batch, at a position that the stream has reached. The keyed table emits only what
differs. A table that has rows holds the others back during its copy, and a new one does not. The price is that a copy is one epoch, which
the workers must have the memory for: 3,000,000 accounts fitted two workers of 1 GiB, and had their table stopped with 256 MiB. Loading a hidden table over many epochs and swapping it in would lift that, but every view of it would
have to be built twice.

**A temporary slot for each copy.** Replaying whole rows over a copy converges, so we first thought that a plain snapshot would do. It does
not, for two reasons. A transaction is in the log a moment before it is visible, and one that began before `ALTER PUBLICATION` may have
unpublished changes. Making a slot waits for running transactions and gives an exact position, which settles both.

**The client library.** `pg_walstream` 0.10 parses pgoutput for us. We wrote against its connection too, and then found that it requires a
yanked version of `webpki-roots`; 0.9 has only blocking queries. `pgwire-replication` would have turned on a second crypto provider in
rustls. So the connection is about 300 lines of ours, with TLS, over `postgres-protocol`, which has the messages and SCRAM.

**Measured** with `scripts/bench-replication --seconds 12`, once, on two workers, while other builds kept the machine's 28 cores at a load of 26.
Every message of a view of the balances added up.

| load | rows a second | freshness: median, p99 |
| --- | --- | --- |
| first copy of 2,000,000 rows | 490,000 | |
| pgbench, 8 clients, unpaced | 32,631 | 168 ms, 235 ms |
| 100-row updates, paced at 100,000 | 100,544 | 173 ms, 235 ms |
| the same at 300,000 | 299,033 | 474 ms, 803 ms |

One batch is in flight at a time, while up to 16 MiB is read ahead. We expected to need pipelining for 100,000 rows a second, and did not.

A second run, an hour later at a load of 80, copied in 8.5 s and had a p99 of 425, 295 and 896 ms for the three loads.
