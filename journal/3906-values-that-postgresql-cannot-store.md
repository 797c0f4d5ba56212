# 3906: Values that PostgreSQL can't store

The cases `long_key_stops_sink` and `nul_in_a_text_stops_sink` found that one such row holds a sink up, with only PostgreSQL's own message.

A keyed sink still waits. A key can't be cut or changed without merging rows, and the table's `UNIQUE` constraint is what users' foreign keys refer to. But its next transaction nets all unsent epochs, so it goes on without loss once the row is changed or the view is replaced. The message and the manual now say so.

An appending sink had no way past a NUL but `RESUME FROM NOW`, which discards its backlog. It now writes U+FFFD in its place.

Each staged row is searched for a NUL, which was not measured. The test is `sink_destinations::a_sink_gets_past_the_values_that_postgresql_cannot_store`.
