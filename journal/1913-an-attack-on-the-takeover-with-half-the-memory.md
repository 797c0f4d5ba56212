# 1913: An attack on the takeover with half of the memory

An independent review tried to break [1832](1832-a-full-workers-loss-stopped-all-results.md). Four workers of 32 MiB computed two epochs of 60 MB, and two of them were killed.

- The other two took over after 30 s. A third was killed at that moment, and the last took over after another 30 s, with a quarter of the memory. It peaked at 211 MiB, and the view was right.
- Without a view over a retention on it, the table was stopped with `out_of_memory` after the takeover, in three runs of three. That breaks P57, and [2100](2100-a-takeover-stopped-a-table.md) has since fixed it. `RESUME` brought all rows back, both with the lost workers and without them.

No row was lost, and no worker passed its budget by 200 MiB. The same change made the simulator fail, which [1912](1912-the-simulator-never-cancelled-a-replan.md) explains.
