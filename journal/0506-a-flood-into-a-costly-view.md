# 0506: A flood into a costly view

Case: `workers.flood_stops_view`.

**How it showed.** Ten producers sent 1,000 rows each to a view that takes 1 ms a row, and the view was stopped. One batch at a time would have passed.

**Cause.** The batches were sealed into one epoch, and the limit is for an epoch. Admission has since kept epochs small for a costly view ([0224](0224-credit-for-rows-that-are-read.md)), which ends this case.
But it never goes below about 1,000 rows, and a view that was known to be costly got at most 2 ms a row and four times the limit. So a view of 10 ms a row was still stopped.

**Fix.** A view that has finished a slow epoch may take twice as much for each row as it did then, up to 50 ms a row, and up to the limit for each slice of the epoch's input.

**Test.** `blame::flood_stops_view` in `dataflow`.

**Cost.** An endless row under such a view is found later, and the other views wait for as long as the flood's epoch takes.

**What remains.** A view of over 2 ms a row can be stopped by a flood if it has never taken 200 ms in an epoch on that worker. The supervisor can't tell that flood from one endless row among cheap ones.
