# 3577: A sink without a snapshot skipped the writes during a copy

The case `sink_skips_writes_during_copy` found this regression of 3563. Of three rows that were written after `CREATE SINK`, only the last was sent.

Such a sink began when its view's copy ended, and all earlier writes were part of the snapshot that it did not want. They can't be told from the rows that the copy brings.

So no change of the catalog may now begin a run without a snapshot over a view that awaits a copy. It fails with `copy_incomplete`. The cost is that a followed table and such a sink need two requests.

The test is `replication::copies::sink_skips_writes_during_copy`. It takes over the part of `sink_sends_rows_of_incomplete_copy` that had such a sink accepted.
