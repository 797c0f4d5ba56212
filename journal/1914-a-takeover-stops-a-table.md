# 1914: A takeover stops a table

Case: `workers.takeover_stops_table`. It was open when this page was written. [2100](2100-a-takeover-stopped-a-table.md) has since fixed it.

**How it shows.** Four workers of 32 MiB compute two epochs of 60 MB, and two of them are killed. The others take over after 30 s, and stop the table with `out_of_memory`, and its view with it.
[1913](1913-an-attack-on-the-takeover-with-half-the-memory.md) found that. A stop for a neighbour's crash breaks P57.

**Cause.** The survivors compute the unsaved epochs again, each with twice its former share, and an epoch that does not fit stops a keyed table.

**Why it is open.** There was no time to try a fix. [1832](1832-a-full-workers-loss-stopped-all-results.md) stays, since its bug was worse: all results stood still for good.

The case takes about 40 s. If a checkpoint comes before the crash, it says that the bug is gone, which fails nothing in CI.
