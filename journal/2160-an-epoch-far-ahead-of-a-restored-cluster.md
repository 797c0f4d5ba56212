# 2160: An epoch that is far ahead of a restored cluster

Case: `caveats.long_outage_overtakes_restored_cluster`.

**How it showed.** A cluster came back 200 days after its backup had been restored elsewhere. Its subscriber then moved to the copy, and got no message at all, where a snapshot is promised.

**Cause.** A restore leaves a gap of 100 days' numbers ([1564](1564-an-original-overtook-its-restored-copy.md)). But the original skips to its age in microseconds whenever it is restarted, so it can pass any gap. The copy took her number for one that it had yet to reach, and waited.

**Fix.** On a restored cluster, an `after` that is over ten million epochs ahead counts as a number in the gap of the last restore. The gateway has just asked the leader for the newest epoch, so it is not merely behind.
It tells a restored cluster by the leap in its epochs, so no format changes. A cluster that was never restored waits as before.

That snapshot has a lower epoch than she held. The Python and TypeScript clients and `freshet watch` now go on from it.

**Tests.** Those of the case's name, in `protocol/src/numbering.rs` and `freshet/tests/it/backup.rs`.

**Cost.** A client of one's own that resumes from the highest epoch that it has seen gets a snapshot each time. A cluster that seals a billion epochs after a restart, which takes years, is taken for a restored one.

**What is left.** The original's numbers may by chance fall just ahead of the copy's, or among them. That takes a restart within one particular span of about ten seconds.
