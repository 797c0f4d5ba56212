# 1061: A large transaction in PostgreSQL stops no table

**How it showed.** One transaction of 400 MB stopped the table that followed it on a worker of 64MiB, and with it all tables of that database (`large_transaction_stops_table`).

**Cause.** A keyed table whose batch does not fit is stopped early, since `RESUME` can apply the batch in parts. But a transaction must show in one epoch, and its sender can't make it smaller.

**Fix.** A table that follows PostgreSQL may take as much as a view may. What does not fit in `--memory` goes to [the swap file](1060-a-swap-file-that-is-verified.md).

**Test.** `large_transaction_stops_table_never_although_it_does_not_fit_in_the_worker`, in `crates/freshet/tests/it/replication.rs`.

**Cost.** The pool's views wait for that epoch. The case took 19 s in all. For a transaction of 1.2 GB they waited 93 s, with four workers of 256MiB on four busy cores. The table is still stopped if one stage needs more than `--cache-size`, or more than half of what the machine has beyond `--memory`.
