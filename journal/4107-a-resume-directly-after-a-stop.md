# 4107: The simulator took a named gap for a silent one

**Found by.** `freshet-sim 620000014 --sinks`, with "busiest nets epoch 39 in silence". [3764](3764-three-faults-beside-forks-that-stand.md) had not traced it.

**Cause.** The view was stopped, and resumed 70 ms later by a catalog that began with epoch 39. The stop had spared every epoch before that. So the gap had no stopped epoch, but only the backfill, and its cause was `Incomplete`.
The assertion took such a gap for one that a sink does not name. But a sink names every gap after its snapshot, as `sink_gaps::sink_misses_first_epoch_of_new_view` requires of a backfill. No event was lost.

**Fix.** The simulator accepts such a gap only if it begins with the first epoch of a `RESUME`. It still fails if a query has shown any epoch of it.
