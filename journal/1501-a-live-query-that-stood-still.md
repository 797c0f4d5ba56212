# 1501: A live query that has stood still is loaded again at its subscriber's epoch

**How it showed.** On workers of 32 MiB, a poller of live queries now and then got a snapshot a third of a second after a delta (`live_query_gets_needless_snapshot`).

**Cause.** A gateway keeps a poller's queries between her calls, and brings them forward only when somebody asks. She had polled the other gateway meanwhile, so here they stood some seconds before her epoch.
The gateway tried to bring them forward from there, found that those changes were gone, and started afresh at the newest epoch. She needed none of the lost changes. A stalled reader of the same query could do the same to any other.

**Fix.** If a query that is behind its subscriber can't be brought forward, it is first loaded at her epoch.

**Test.** `live_query_gets_needless_snapshot` in `crates/delivery/tests/it/streams.rs`. With this and [1506](1506-recent-changes-on-a-small-workers-disk.md), `busy_backups` passed with each of the seeds 30517 to 30522, two of which had failed.

**Cost.** None.
