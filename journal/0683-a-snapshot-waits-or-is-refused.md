# 0683: A snapshot waits for room

**How it showed.** A running view's subscribers were ended with `view_failed` while another view's snapshot was cached (`second_snapshot_is_ended`),
or because the view was larger than the gateway's budget (`running_view_is_called_failed`).

**Cause.** Any lack of room for a snapshot was final, and was reported in the stream as a failure of the view.

**Fix.** A read that is short of room evicts idle snapshots, and starts again if that does not help. The rows of a view that can never fit are passed on a page at a time ([0821](0821-a-view-that-outgrows-its-gateway.md)).

**Test.** `second_snapshot_is_ended`, in `delivery/tests/it/streams.rs`, and `running_view_is_called_failed`, in `gateway/tests/it/live.rs`.

**Cost.** None.
