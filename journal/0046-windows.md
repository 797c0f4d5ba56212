# 0046: A window recomputes a stretch, and resumes from marks

**Problem.** One inserted row changes two rows' `lag`, an hour of a sliding sum, or every later `row_number`.
Recomputing the partition is right for all of them, and too slow for a stream.

**Options.** An incremental rule for each function, each with its own cases for retractions, ties and frames; or one
rule for *how far* a change reaches, inside which everything is plainly recomputed.

**Decision.** The second. The calls' frames give a reach in rows, peers and values. The stretch around a change is
evaluated as it was and as it will be, and the rows that differ are emitted. Sums use the aggregates' exact numbers, so
a window and a `GROUP BY` agree to the last bit.

Ranks and running totals reach back to the partition's start. Every dozen rows a mark holds each call's summary of all
before it, and a stretch starts at the nearest. With a watermark on the order, rows and marks out of reach are removed.

A running sum in 8 partitions that only grow at the end: 300,000 rows in 30 epochs, alternately, on a shared machine,
equal answers. The level also keeps the `shipments` table. Without marks the cost is quadratic in the run's length.

| | CPU s in the window's level |
| --- | --- |
| from the partition's start | 1.83, 1.42, 1.95 |
| from a mark | 0.44, 0.46, 0.37 |

**Price.** A change early in a ranked partition evaluates all later rows, even if an update only swaps two; so
`rank() <= k` gets a top-N under it. A frame of the whole partition, a range in months, and a running `string_agg` read
the whole partition. One partition is one worker's work. A partition that never changes again is never trimmed. `lag`
over two million trucks took about 1.3 µs a row on the same machine.
