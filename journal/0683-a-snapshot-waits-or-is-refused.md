# 0683: A snapshot waits for room, or is refused for its own size

**How it showed.** A running view's subscribers were ended with `view_failed` while another view's snapshot was cached (`second_snapshot_is_ended`),
or because the view was larger than the gateway's budget (`running_view_is_called_failed`).

**Cause.** Any lack of room for a snapshot was final, and was reported in the stream as a failure of the view.

**Fix.** A read that is short of room evicts idle snapshots, and starts again if that does not help. A new subscription is answered only once the size
of its views is known, or their rows have stopped coming for 2 s, and a view that can never fit is refused with a 400. [0821](0821-a-view-that-outgrows-its-gateway.md) is about
a stream that is already open.

**Test.** `second_snapshot_is_ended`, in `delivery/tests/it/streams.rs`, and `running_view_is_called_failed`, in `gateway/tests/it/live.rs`.

**Cost.** The head of a new subscription's reply comes with its first rows, or after 2 s in a stall.
