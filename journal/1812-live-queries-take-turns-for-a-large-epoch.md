# 1812: Live queries take turns for a large epoch

Case: `delivery.full_gateway_restarts_live_query`.

**How it showed.** Four subscribers each had a live query of 10 MB, on a gateway of 256 MiB. An epoch rewrote their view, and they got snapshots or were ended as too costly.

**Cause.** All four took the epoch in at once. Each got halfway, and then waited for the memory that the others' unfinished changes held.

**Fix.** Before a query takes in a large epoch, it claims the memory for the changes that it expects: at most all of its rows are replaced. If that does not fit, it waits for the others, and for their subscribers to read.
Meanwhile the views' rings keep only their last 2 s, and no query loads a further epoch into the room that those at work need.

**Test.** `full_gateway_restarts_live_query` in `crates/delivery/src/live/parts.rs`.

**Cost.** On a full gateway, each such query adds a few seconds to the wait of the next. One that finds no room waits 6 s, or up to 30 s behind others, before it tries without.

**What still stands.** One message needs the changes of all of its live queries at once, so the queries of one subscription can't take turns (`one_message_outgrows_full_gateway`).
A fix would compute each query's changes only when the message comes to them, as [1505](1505-a-delta-one-view-at-a-time.md) does for views. But whether a query is in error must be known before the message begins, and its other subscribers would wait for the slowest. There was no time for that.
