# 1466: A resumed view met rows that it had let go of

**How it showed.** A stopped view over a retention computed `lag` or a session window over another view, which had a watermark. One request resumed it and moved it to another pool, or gave it a reader there.
The request succeeded, and the view or its reader was stopped again at once. In the second case the reader could not be resumed.

**Cause.** The new pool had to backfill its own copy of the source beside the [restored state](1400-a-stop-keeps-the-views-state.md). The view saw all of the source's rows go and come again, although it had discarded those behind the watermark.
`RESUME` refused that only if the same request resumed a source without a retention. By reading, it also missed a source that goes on from an older checkpoint than its reader, as it may if they are in different pools,
and one whose table got its retention after the stop.

**Fix.** The check has moved to the planner, which knows what each pool builds and from which checkpoint. It refuses the request if a source with a watermark would begin before its reader does.
Resume the source, or add the pool to it, in a request of its own.

**Tests.** `resumed_view_meets_old_rows_..`, in `crates/sharing/tests/it/resumptions.rs`.

**Cost.** Such requests must be sent as two. A view that no checkpoint has had can now be resumed together with its source.
