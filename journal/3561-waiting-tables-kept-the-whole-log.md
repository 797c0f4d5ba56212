# 3561: Waiting tables kept all of PostgreSQL's log

The case `sources.log_grows_while_tables_wait` found it. With no free slot for a copy, Freshet's slot was 162 MiB behind, at a `max_wal_size` of 32 MiB.

Only some kinds of interruption limited the log. Now every kind does, once attempts have got nowhere for 5 s while the server is up.
An overload of Freshet itself does not count, since a new copy would only add to it.

The test is `replication::stalls::log_grows_while_tables_wait`.
