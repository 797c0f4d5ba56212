# 3160: Old batches are gathered into bundles, and keep their epochs

## The problem

Each batch stayed in the segment that it came in, so a backfill made a request for nearly every small batch. The ledger also kept a page for every 10 to 20 s with input, which was 1 MB a day.

## The options

- *Rejected on paper: one columnar slice in place of many.* A slice has no schema and the coordinator has no catalog, so a gateway would have had to do it, under a lease of its own. Worse, the rows would lose their epochs.
  A retention can be set years later, a resumed view takes the batches after some time, and a kernel stamps each fact with its epoch. All three cut between two batches.
- *Chosen: a bundle,* which is the same slices end to end in one compressed block. A page still lists each slice, with its place in the bundle. Nothing is lost, so a merge may land in the middle of a backfill.
  The price is that a slice of one row is still decoded by itself.

A backfill joins neighbours into one input where no view can tell them apart. Watermarks prevented that, since each epoch has its own. An input now has a watermark only if one of its rows is late.

A query may hold a list of pages for longer than the collector waits. It asks again when an object is missing, which needs no state in the ledger and no limit on its time.

## Which pages to merge

The first rule took eight neighbours, none of them over a quarter of their sum. It never merges a history in which every eighth page is large. A model then compared two repairs, over 6,000 pages with that pattern:

| Of the runs of 8 to 64 pages that qualify | The most pages in the ledger | Times that a slice is rewritten |
| --- | --- | --- |
| the shortest | 104, and still growing | 3.5 |
| **the longest** | 41 | 3.2 |

## The result

Eight connections sent 100,000 batches of one row. The cluster then restarted with 30 ms for each request to the store, and one aggregate was created at once. Both sums were right. These are single runs of four workers on three crowded cores.

| | Segments | The `CREATE` |
| --- | --- | --- |
| `ed9770cb` | 25,687 | 17.5 s |
| With bundles, under the rule that takes the shortest run | 2,450 | 1.8 s |

## Open questions

- A page has at most 65,536 slices and 20 hours. So the ledger still grows, by about 200 bytes for each. Pages that list pages would end that.
- A backfill skips no batch by its event times. The planner would have to tell the coordinator a lower bound for each table.
