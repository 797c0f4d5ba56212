# 0053: Exact sums, lazy minimums, and leaders that are not kept twice

Measured as 0051 says.

## Sums
A float sum must not depend on the order of its terms, and a retraction must leave no trace. Every count, sum, average and
variance is made of exact numbers: 128 bits and a binary exponent, growing without limit in the rare case that they must.
A chunk's floats are scaled to 64-bit integers when their range allows, so they run the same loop as integers. Results are
rounded, and can overflow, only at the end. They may differ in the last bits from PostgreSQL's, which depend on its order.

## Minimums and maximums under retraction
**Problem.** Over a join, even an append-only table retracts, so every value must be kept. Over a third of the views of the BI
mix have such a call.

1. **A B-tree of the values** (c9fdc0b).
2. **A lazy heap** (eada1e8, 9b40d64): a few least values in order, and the rest in unsorted pages, filed under their least
   value. The sender cuts the pages, and the receiver reads one only if the head runs out.

On the 184 views with `max`, joins included, side by side: 5,420, 6,616 and 5,540 with the tree; 5,012, 4,576 and 4,233 with
the heap. We keep the heap. Its price is that netting a large group's pages happens all at once.

## Top-Ns over aggregates
**Problem.** `GROUP BY truck_id ORDER BY count(*) DESC LIMIT 10` sent every change of every group to a top-N that stored it
again. Shortlists were a quarter of the BI mix's time.

1. **A shortlist in 64 lanes**, as for any other top-N (until 20619d3). It has since moved to lazy heaps too, and that is what we measured.
2. **A cutoff in the aggregate**: each lane shows only the groups ahead of a bound, and is read again when the bound must move.

On the 116 such views without joins, 8M events, side by side: 3,402, 3,248 and 3,459 with shortlists; 1,984, 2,488 and 2,272
with cutoffs, which also wrote 69 bytes of checkpoint an event instead of 159. Over the first 1.2M events of all 348, when
few groups had changed twice, there was no difference (9,471, 7,063, 8,357 against 9,173, 8,957, 7,339). We keep the cutoff,
but not after a HAVING, where many views may share one aggregate. Its price: such an aggregate uses 64 vnodes at most.

With more than 32 top-Ns over one table we leave shortlists out, which halves their nodes. We expected 4% from that on the
standard mix and could not measure it (529, 794, 809 without; 753, 822, 552 with).

## Why the BI mix misses its aim
One profile of it, at 17,100 ns an event under load: pre-aggregation 33%, groups and distinct pairs by `truck_id` and other
wide keys 25%, joins 16%, other aggregates 13%, top-Ns 6%, checkpoints 5%. No line of ours is above about 2%. The largest
single item, a fifth, is the kernel clearing new pages: the views ask for several hundred bytes of state for each event,
mostly for `max(seen_at)` over joins and for the joins themselves. Less state would gain more than faster loops.
