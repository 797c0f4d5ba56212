# 5482: One entry for each counted value, measured and not kept

## The question

DISTINCTs make half to two thirds of the partial records, and the largest state. [5301](5301-what-an-aggregates-record-costs.md) estimated that one entry for each value, shared by all views of a kernel, would save 7% of the time. We measured it on the most favourable case: the sessions that Courier's views count.

## How much there is to share

A trial build counted the owners' records in steady `--forever`, at 20,000 events a second in 100 epochs of 300 ms, for 65 views that count sessions.

| | An entry for each view, group and value | An entry for each value |
| --- | ---: | ---: |
| Entries that an epoch changes, for each value that it touches | 4.0 | 1 |
| Bytes of each, without the table's own | 21 | 189 |
| Bytes that are written, as a ratio | 1 | 2.2 |
| Keys and values in all, MB | 80 | 40 |

A value's entry has a dozen groups, and an epoch changes only four. An edit or a short window concerns few of the views, and those make most of the records.

## What it costs

A DISTINCT can already keep a value's groups in one page ([3030](3030-sparse-distinct-pairs-share-pages.md)). So the shared operator can be tried without building it: one view over the `UNION ALL` of 25 composed views' rows, grouped by the view's number and its group.
It ran beside those 25 in one engine, for 300 epochs of the same load, and both got 7.1M records. Each row is one run on a busy machine.

| The owners | ns a record | State, MB |
| --- | ---: | ---: |
| 25 DISTINCTs | 210 and 222 | 117 |
| one, with pages of up to 256 bytes | 335 | 102 |
| one, with pages of up to 2,048 bytes | 346 | 63 |

**Sharing nearly halves that state, and takes half as much time again.** Searching, copying and journaling a page cost more than the three probes that it saves. Its checkpoints were larger too.
Pages that are made for this might break even, since these name each group by its difference from another. The trial does not merge the senders' records, which would save a value's 12 bytes in three records of four.

All DISTINCTs take about 12% of the engine's time, and 55 of the 251 bytes that an event adds. So the best case is a tenth of the state at equal time. On 300 cores time is short and memory is not, and the operator would have to gain and lose members through backfills, stops and forks. **It was not built.**

## The 150 bytes

Nothing here lowers the marginal state. Sharing would give about 225 bytes, and [frozen entries](5300-tighter-tables.md) with it about 190, each for more time. Only compressed blocks reach 150, and those are the sorted runs that a worker makes when its memory is short.
