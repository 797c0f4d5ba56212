# 1430: Live queries waited for memory that only they could free

Case: `delivery.live_queries_stand_still`.

**How it showed.** Eight live queries on a gateway of 256 MiB followed batches of up to 19 MB. After some seconds all of them stood still, and their subscribers got only `progress` with an old epoch, also long after the load had ended. The status said `healthy`.

**Cause.** A query that is not to blame for a shortage waited for room without end. The budget held 132 MB, of which the queries' rows were 24 MB. The rest never shrank: a query's recent changes and snapshots are let go only when it goes on.

**Fix.** After 3 s such a query uses the overdraft. If that is full too, it goes on after 30 s. Queries that meet the same shortage do not wait again. The rules of blame still bound what the queries hold together.

**Test.** `live_queries_wait_for_memory` in `crates/delivery/tests/it/streams.rs`.

**Cost.** A full gateway can take up to half of its budget for delivery more.

**What still stood** is taken up in [1810](1810-live-queries-passed-a-gateways-memory.md), [1811](1811-a-poller-who-was-behind-starved.md) and [1812](1812-live-queries-take-turns-for-a-large-epoch.md). The gateway takes up to about 550 MiB in such runs, where 456 are allowed (`live_queries_pass_memory`). The script reached that before this fix too, but the case stayed under the limit, since its queries stood still. The cause has not been found.
A page of ten rows can still be ended as too costly (`full_gateway_restarts_live_query`). And a poller who is behind got no further for 20 s, probably since a full gateway drops her queries between her calls. That has no case of its own.
