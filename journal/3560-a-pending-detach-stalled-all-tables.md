# 3560: A pending `DETACH` stalled all tables without a word

The case `sources.pending_detach_stalls_all_tables` found it. The inspection counted the partition and `pg_partition_tree` did not, so every copy began again, which was no problem in the status.

The inspection now leaves such a partition out, as queries do. A copy that is disturbed for 5 s is a problem of its table, and other restarts that get nowhere for 5 s are one of the database.

The test is `replication::stalls::pending_detach_stalls_all_tables`.
