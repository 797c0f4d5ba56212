# 1564: An original's epochs overtook those of its restored copy

Case: `promises.original_overtakes_restored_cluster`.

**How it showed.** A cluster went down, and its backup was restored elsewhere. The original came back two hours later. One of its subscribers then moved to the copy, and got no message at all, where a snapshot is promised.

**Cause.** Since [1460](1460-epochs-numbers-are-never-used-twice.md), a cluster skips a number for each microsecond of an outage. A restore still counted on epochs that grow by a few each second.
If the original had once been restored itself, the copy began only one or two billion ahead, which is at most 33 minutes of outage. Otherwise it was 21 days. A subscriber waits for an `after` that is not yet reached.

**Fix.** A restore also skips the numbers of an outage of 100 days.

**Test.** `original_overtakes_restored_cluster` in `coordinator/src/log/tests.rs`.

**Cost.** A restored cluster's epochs have 14 digits. They pass 2^53, which JavaScript holds exactly, after about 900 restores of one restored cluster from another.

**What is left.** No margin covers every outage, and the interface lets a gateway only wait for an epoch that is ahead. [2160](2160-an-epoch-far-ahead-of-a-restored-cluster.md) has since made an exception for restored clusters. Two copies of one backup are apart only by the time between their starts, as before.
