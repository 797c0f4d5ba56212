# 4452: Where PostgreSQL still makes a sink wait

[4100](4100-one-row-stopped-a-sink-for-good.md) left two values at which a sink waits. Both waits lose nothing, and name their remedy.

**A long key beside a primary key is mended.** Any primary key used to rule out the table of long keys, so the commonest table that a user makes herself still stopped her sink. But a table's only unique index is the one on the view's key, whether it is primary or not. The sink keeps that key unique over both tables, and `NOT NULL` is inherited.
The case `long_key_stops_sink_at_primary_key` found it and tests it.

**Beside a further key, a trigger or a publication it stands**, as `long_key_stops_sink_beside_users_key` shows. The table's own index refuses the row, and any other place escapes what the user has asked for. Writing it there all the same was tried, and [broke her replication and her triggers](4110-what-a-test-of-these-fixes-found.md). An identity column is not inherited either.

**A deep document stands**, as `deep_document_stops_appending_sink` shows. That database has no `json` that equals it. So a sink can skip the row, write another value, change the column's type under the user's queries, or wait. Only the last keeps the table true.
The problem used to be PostgreSQL's "stack depth limit exceeded". It now names the cause and the remedy.

Two other suspicions were no bugs, and the manual now says so.

- **A tombstone for a table with `INCLUDE TIMESTAMP`** deletes its row. If that column is in the primary key, the tombstone names the row with its own timestamp, as any other record does. Refusing it would break a producer that sets the timestamp on purpose.
- **The sink of a stopped view has no lag**, which is the age of the oldest unsent change. It is `waiting`, and says why. `max_backlog` goes by the same age, and must not end a sink for changes that do not exist.
