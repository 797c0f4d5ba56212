# 0671: The default pool is sent a bounded backlog

**How it showed.** After 16,384 epochs without a worker, nobody could take the default pool over, even after a restart of every node
(`long_outage_wedges_cluster`).

**Cause.** The leader sent all missed epochs at once. That overflowed the queue of the connection, which was closed, and each reconnection did the
same.

**Fix.** The default pool is sent at most 1,024 epochs beyond what it has computed. The other pools already had such a limit.

**Test.** `long_outage_wedges_cluster`, in `coordinator/src/leader/workers.rs`.

**Cost.** None was measured.
