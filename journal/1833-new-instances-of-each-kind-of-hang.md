# 1833: New instances of each kind of hang

A reviewer who had not written the earlier fixes tried new ways to stall or kill a cluster, with real processes. Faults were injected by a preloaded library, and most scripts are not in the repository.
A delay is the longest time from sending a batch to reading its effect. Each ran once.

| Kind | What was tried | Result |
| --- | --- | --- |
| One sick worker | Of three workers, one had its syncs in the store hang, its writes there fail, each read of a batch take 2.5 s, its cache's writes hang, or its cache's reads fail. | Delays were at most 2.5 s, and the worker had its vnodes again once the fault was gone. |
| | A worker whose disk hung was the only one, and a second was added. | The second took over within 10 s. |
| | A full worker's disk hung, or it died. | Both were bugs, and [have been fixed](1832-a-full-workers-loss-stopped-all-results.md). |
| A state without a way out | A replan met a damaged batch. The store's disk had no byte left, or no inode. | All were bugs, and have been fixed ([1830](1830-a-backfill-reads-only-what-a-view-needs.md), [1831](1831-a-ballast-and-a-reserve-of-inodes.md)). |
| | A `CREATE` met a damaged page of history. The leader's syncs hung. | The status named the page, and a `DROP` ended the wait. The standby took over, with a delay of 1.6 s. |
| | A view that had an older join rebuilt met a damaged batch, and was dropped. | It was a bug if its request made another view too, and [has been fixed](2080-a-drop-gives-up-a-rebuilt-join.md). |
| A node dies | A node of each role could start no threads. | No process ended. The others did the worker's and the leader's work within 1.3 s. The gateway answered no statement until it could start threads again. |
| | A worker's clock went back by 54 years, and to before 1970. | Nothing happened. |
| | The folders of the store and of the caches got pipes, looping links, folders and names that are not UTF-8. Then all nodes were restarted, and a backup was made. | Nothing happened. |
| | A cache was replaced by a file. Each node got five unusual signals, and 200 connections with random bytes. | Nothing happened. |
| A command never ends | `drain` or SIGTERM met a worker, a gateway or a leader whose disk hung. `ingest` and `watch` had their table dropped. The source of a `restore` hung. | All ended: the restore after 60 s, and the others within 10 s. |
| | `drain` in a shortage, and the disk of a `backup` hung. | Both were bugs. The first is in [1832](1832-a-full-workers-loss-stopped-all-results.md), and the second is below. |

## A backup to a disk that hangs

Case: `durability.backup_to_hung_disk_never_ends`.

**Cause.** An unanswered request counts as failed only after the time that it would take on the slowest link. That is 14 minutes for each megabyte of a copied object.

**Fix.** While a request is over 30 s late, the command sends a small one. If that gets no answer in 30 s, it ends with an error.

**Test.** The one of the case's name, in `store/src/open.rs`. **Cost.** A link so congested that seven bytes take 30 s fails a backup. A slow backup can get the object `probe`.

## Three fixes that had not been attacked

| Fix | What was tried | Result |
| --- | --- | --- |
| [1467](1467-an-upgrade-trusted-a-stale-status.md) | It was only read, since a trial needs a second build. | No flaw was found. An old node that is reconnecting at that moment, as after a change of leader, is not checked, which that page says. |
| [1526](1526-a-leaver-in-a-shortage-and-a-move-that-was-not-reported.md) | Both survivors left during a shortage, and the leader was killed meanwhile. A survivor was drained. | Both exited with 0, and each move was listed once. `drain` never ended, as above. |
| [1564](1564-an-original-overtook-its-restored-copy.md) | With shifted clocks, the original was new or 400 days old, and its backup was restored at once, 300 or 500 days later, or on a machine 400 days behind. The original came back up to 90 days after that. | Its subscriber got a snapshot from the copy in all five runs. |

## The stall of 136 s in `retention`

That scenario's view was run alone, over 18,000 rows. On a free core it was stopped after 15 s, of which 14 s were the workers' CPU time. Then the cluster shared one core with three busy loops, and both workers were killed late in the trial.
The stop took 110 s, and 28 s of CPU time, since a trial begins again after a crash. The run that stalled had both a crash and crowded cores, so this accounts for it. Nothing was changed: the limits count CPU time, so that a crowded machine stops no sound view.
