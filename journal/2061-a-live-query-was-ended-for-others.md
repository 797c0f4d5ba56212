# 2061: A live query was ended for memory that others held

Case: `delivery.live_query_is_ended_for_others`.

**How it showed.** Six live queries grew to 10 MB each, on a gateway that has 96 MiB for delivery. Two were ended as too costly. So was one of the four in `one_message_outgrows_full_gateway`.

**Cause.** Once the queries had half of that budget, a large one was blamed for any shortage, although changes and messages held the rest, and only for a while.
The rows that a query selects from one epoch counted too, so a query with a small result could be blamed.

**Fix.** A large query is to blame only if the queries alone need more than the whole budget. Otherwise it waits, and then uses the overdraft. If that stays full for 30 s, it starts afresh, and its subscribers get a snapshot.
A query that gets no memory for its selection takes the epoch in parts.

**Test.** `live_query_is_ended_for_others` in `crates/delivery/src/live/memory.rs`.

**Cost.** More queries stay, so a full gateway is fuller and slower. When an epoch of 60 MB then rewrote the view of the six, it took up to 39 s in place of 23 s, and the gateway peaked at up to 369 MiB in place of 266. It may take 456.

**What still stands.** In `one_message_outgrows_full_gateway` nobody is ended now, but she still gets snapshots, as [1812](1812-live-queries-take-turns-for-a-large-epoch.md) explains.
After two rewrites, one to three of the six queries were ended all the same (`rewrite_ends_large_live_queries`). With 9 and 24 queries, which do not fit, 3 and 5 were left, where 4 and 6 were before.
The likely cause is that a query which has no room starts afresh, and needs about four times its rows for that. This counts against it and against the others.

**An attempt that failed.** We counted the queries' rows apart from what they need for a moment, and judged a query that had once started only by those. Three of the six were still ended, probably by the limit for one query.
And 24 queries restarted each other again and again, so that half of them stood still for over 50 s. We took it out.
