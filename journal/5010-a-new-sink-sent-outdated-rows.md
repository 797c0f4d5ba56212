# 5010: A new sink sent an outdated view's rows

**How it showed.** A store of format 3 had an outdated view whose reader's pool had no workers, so the view could not be built again yet. Every query and subscription got `view_outdated`.
But `CREATE SINK` succeeded, with or without a snapshot, and the webhook got the view's rows. The import refuses a store for just such a sink ([5001](5001-what-an-import-cannot-mend.md)).

**Cause.** The check of a sink looked at what its view's plan reads, and not at the view itself.

**Options.** The sink could wait, as it does for a copy from PostgreSQL. But it would then cross a replacement before it has begun, which nothing else does. A refusal with 503 is what every other reader gets.

**Fix.** No request may have a sink begin to follow a view that is or reads an outdated one (`check_not_sent`). That is checked on the new catalog, so it covers a replacement of a sink's view too.

**Test.** `new_sink_sends_outdated_rows`, in the gateway.

## What else was tried

None of these gave a wrong row.

- Stores of format 4 that were killed with a fork, views stopped in a dead pool, a stopped table with a history, a paused sink, four named producers in flight, twins on 20 workers, or a replacement under policies. No guard stopped a view.
- Views over windows, watermarks, expiry and a retention, from formats 2, 3 and 4, while rows and dimensions changed.
- A rebuild over a retention while rows arrived, and one that began two days after the cluster was stopped, with a retention of one day. The wrong guess was that the rows would have expired by then, and left the view unreadable. It was built again with all of them.
- Fourteen kinds of cursor over relations that were being written, through joins, leaves, crashes, a new leader, a move to another pool, and added and dropped columns. Three more went through a fork and its merge.
  A cursor over a replaced view or a truncated table fails with 57P03 at a join.
