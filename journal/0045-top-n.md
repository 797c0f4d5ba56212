# 0045: A top-N keeps as little order as it can

**Problem.** `ORDER BY .. LIMIT` and `row_number() <= k` cover three very different loads: the latest row of 20M keys,
the ten largest of a table that retracts, and everything between.

**Decision.** Rows are encoded so that their order is that of their bytes, and kept in one of three ways.

| input | kept |
| --- | --- |
| append-only, one row wanted | that row, as a map's value: one probe |
| retracts, up to 256 wanted | all rows, in a lazy heap of which only the head is in order |
| otherwise, or counting ranks | an index: all rows if the input retracts, else those wanted |

The second kind was an index too (34c51a0, until 67a1c8f). But hardly any row ever nears the top, and each paid for a
tree insertion. The ten most valuable shipments: 12M events, 4 members, alternately, on a shared machine, equal answers.

| | CPU s in the top-N's level |
| --- | --- |
| index | 0.62, 0.55, 0.48 |
| heap | 0.16, 0.14, 0.13 |

**Hot partitions.** Appended rows are thinned before the shuffle through a direct-mapped table of 1,024 partitions. A
hot one keeps its slot and cold ones pass through, so nothing has to guess how many there are. Rows that may be
retracted can't be dropped, so a first stage keeps the top of each of 16 lanes. That costs a level.

**A wrong guess.** A key's vnode was its hash, as in a join. But every global top-N has the same empty key: on Tidewater
150 views' second stages met on one worker, the busiest of 4 in that level at 2.42 times the mean. With a salt for each
node, and the heaps, it is 1.14 (one run each).
