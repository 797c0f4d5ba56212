# 2701: What a replay costs, and why there are no heavy cells yet

## The problem

Once facts were stored only once ([2700](2700-a-kernel-of-self-contained-shards.md)), the kernel emitted 25 rows for each of Courier's first 4M events, and nearly all were replays.
Over the first 1.5M events, half of the replayed facts were leaving windows, since each fact leaves six of them. The others belonged to edited couriers, zones, cities and orders. Those came to a fifth of all stored facts in each epoch of 50,000 events, so they grow with history.

## What was tried

These are an operator's own elapsed seconds in `engine_cost`, on four members. The build had no inlining across modules, and the machine was overloaded. Each pair ran at the same time, and equal runs differed by 4%.

| Change | Workload | Kernel | Its pre-aggregations |
| --- | --- | --- | --- |
| The first version: each chunk looks up and decodes its distinct dimension rows | Composed views, 2M events | 17.9 | 18.1 |
| A cache of slots and codes, and replays on only the side that passes a reader's conditions | the same | 17.6 | 17.5 |
| A chunk for each bound of a window, prefetched probes, a radix sort, and no decoding of keys that are only tested for NULL | the same | 14.9 | 16.5 |
| Ids and back links in bags, which are filed only when read, and one request for each key of a batch | BI mix, 1.8M events | 4.9 to 2.8 | |
| the same | Composed views, 1M events | 10.5 to 10.6 | |

The changes within a row were not timed apart.

**The wrong guess was the cache.** Decoding rows and numbering their keys was two thirds of a join, and the cache was expected to cut that fourfold. By itself it gained nothing that could be measured, although a quarter fewer rows were emitted as well.
A gather for each column and row cost what decoding the distinct rows had. It stays because its dictionaries last from chunk to chunk, and the readers now keep their results for those.
With those readers, a limit of 2 MiB in place of 16 cost the whole engine 9% more CPU over 1.2M events, and saved 127 of 763 MB.
It needs no undo, since it is filled on demand. It is dropped in each generation, whenever a step leaves work, and whenever it outgrows its part of the memory budget. The fuzzer does the first two at random.

## The roofline

A replayed fact needs its page's header and its row, which are two or three cache lines, and one probe for each root lookup. With misses overlapped at 7 ns, that is about 40 ns.
The kernel took 650 ns for each row that it emitted, storing and indexing included. No function had more than 7% of that. So it is far from the limit, and the profile is flat: splitting rows into fields, probing, gathering and decoding each take a few percent.
What would change that is fixed-width facts that hold slots, so that a replay only gathers.

## Heavy cells were not built

The prototype sums a busy key's facts into cells, so that its edit moves cells and not facts. On several members that needs a minimum's owner to hold only its best values, and to ask for a rescan when they run out. The dataflow has no edge back for that.
While the owner holds every value, a cell must hold every value too, and so it condenses nothing for a minimum of times or a count of distinct sessions.

By the generator's weights, about half of the composed views have a minimum, a maximum or a distinct count. A replayed fact concerned 1.5 to 7 readers for a city's edit, 4 for a courier's, and about 20 for a zone's.
So cells for the other views would spare some readers, and would seldom spare reading the facts. That is an estimate from those counts, and no measurement.

**So the cost of an edit still grows with the facts that it meets.** It is divided into steps, and no longer needs memory in proportion.

## Open questions

- Can a rescan be a further round of an epoch's steps? That is what heavy cells wait for.
- A reader with a window is given an edited key's old facts too, and filters them out. A shard could tell the first id within each window.
- A dictionary only grows at its end until the cache is dropped, but readers can't tell those two cases apart, and start afresh at each new value.
