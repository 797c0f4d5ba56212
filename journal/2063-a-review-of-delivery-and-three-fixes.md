# 2063: A review of delivery, and of three fixes

A reviewer who had not written this code tried these with real processes. The scripts are not in the repository.

| What | What was tried | Result |
| --- | --- | --- |
| [1814](1814-a-file-was-written-over-during-a-load.md) | A file was written over with a version in which two rows differed. | The load [spliced them](2062-a-load-spliced-two-similar-versions.md), which is fixed. |
| 1901, gathered rows | One batch of 130,000 rows, at about 40 µs each, went into ten shapes of view: groups, a keyed table, joins, an anti-join, a top-N, a distinct count, a filter, and work above an aggregate or a window function. | None was stopped. Eight of the answers were compared with a model, and were right. |
| 1910, slow workers | Of three workers, one was stopped for 80% of the time in turns of random length, or one for 20%, or all for 50%. | The first was relieved after 4.1 s, and nobody was in the other runs. Every answer was right. |
| Recent changes to delivery | 91 pollers followed views, filtered views and live queries over `numeric` values that differ only in their scale, `char(n)` of two lengths, and `jsonb`. They changed gateways at random, and what they held was compared with a `SELECT`. | All of about 2,700 comparisons agreed. One delta seemed to change nothing, since it exchanged the counts of SQL's NULL and JSON's `null`, which look alike. |
