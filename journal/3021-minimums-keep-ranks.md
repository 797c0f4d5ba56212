# 3021: Minimums keep all their values, as ranks

## The problem

A `min` or `max` whose rows may be retracted keeps every value. After 2M Courier events those took 51 MB in 333,000 pages, where all groups' keys and sums took 67 MB. Nearly every record filed a page of its own,
and rewrote a head of up to 18 encoded values of eleven bytes each.

## The options

- *A floor, as in the kernel's prototype.* The owner forgets what is far from the best, and asks for a rescan when it runs out. It was not built. A rescan reads history within one epoch, which is what heavy cells are to end.
  It needs an edge that runs backwards through the graph, and only a kernel could answer it. It could have saved at most 5% of the time.
- **Integers in place of encoded values.** Each is written as its distance from the one before, starting from the result that the group has anyway. Changes far from the best gather in a tail of up to 96 bytes in the group itself,
  which is copied unread, and only a full tail becomes a page.

Texts, plain `numeric`s and groups of format 2 keep the older heap, which top-Ns need too. A note's first byte tells the two apart. So nothing is converted when a store is imported.
A group that meets a `numeric` of more than 64 bits moves to the older heap.

## Results

These are single runs of `engine_cost` on four members, on a very busy machine.

| | before | after |
| --- | --- | --- |
| Courier after 1.4M events: bytes an event in aggregates other than DISTINCTs | 116 | 86 |
| the BI mix | 185 | 159 |
| the share of Courier's samples in calls that keep values | 3.9% | 3.1% |
| the same in the BI mix | 5.5% | 5.6% |

**The state fell by a quarter, and the time hardly at all.** The guess had been half. What is left is filing pages in a B-tree, and netting those of a few values that repeat.

Checking pages for waste only when they had tripled was tried, to spare some of that. A test's heap of some 1,500 values then grew to 174 KB, so they are checked when they have doubled.

## Open questions

- A column with a hundred distinct values would be better off with a head that holds them all.
- `max(ts)` under a window over that same `ts`, with no other retraction, needs no runners-up at all.
