# 3454: A sink without a snapshot skipped later rows

The cases `leftovers.sink_without_snapshot_skips_its_request` and `upkeep.resumed_sink_skips_later_rows` found it. In the first, one request made a view, its sink and a row. In the second, a sink was resumed `FROM NOW` while its view was stopped.

A backlog takes the first rows that it sees of its view for the unwanted snapshot. Those are the rows at the sink's statement only if the view runs at that time.

So it now must. A request that makes the view is staged like a replacement: the view is built first, and the sink begins with the request's writes. If the view is stopped, the statement fails with 55000.
If a stop overtakes the statement, the sink [names](3453-a-sink-netted-epochs-in-silence.md) those epochs.

The staged request's tables and views appear only once the backfill has ended, and DDL that depends on them waits for that.

The tests are `sink_gaps::sink_without_snapshot_skips_its_request`, and the two refusals in `sink_gaps::stop_drops_events_that_readers_saw`, which depend on no timing.
