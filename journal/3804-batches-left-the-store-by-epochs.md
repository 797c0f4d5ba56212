# 3804: Batches waited for epochs that never came

The case `backlogs.resting_cluster_keeps_expired_batches` found it. The last batches before a rest stayed for about a day, also after `TRUNCATE` or `DROP TABLE`.

**Cause.** Three things went by epochs, of which a resting cluster seals one in ten minutes: a page took 128, a segment was spared for 300, and the collector ran only while the cluster was awake.
Reading the code showed a worse instance. A staged segment, as of a transaction of over 64 MiB, was spared for 72,000 epochs. That is hours even in a busy cluster.

**Fix.**
- After 30 s without input, the last epochs become a page however few they are.
- When the collector passes over a young segment, the leader notes the newest epoch. After 50 s in which no gateway has held staged writes, it logs `Record::Abandoned`. From then on it refuses what was begun before that epoch, so the collector may judge it.
  A bit of the nonce now says whether a segment was staged. Its birth alone can't, since any new segment lies in the future of a deposed leader's ledger.
- At rest, the collector goes on until a round finds nothing.

Staying awake until all was collected lost. A cluster would then rest after two and a half minutes, where one is promised.

**Cost.** `Ledger::abandoned_before` is new in format 4. A gateway that holds staged writes, and is cut off from the leader for 50 s, has that batch refused. Each epoch of upkeep is followed by a few rounds of listings.

**Test.** `resting::resting_cluster_keeps_expired_batches`, with expired, keyed, truncated, dropped and staged batches.
