# 3707: A failing last query left the request's writes

**Found by.** An independent test of migrations, with the case `failing_last_query_leaves_writes`.

**How it showed.** Over HTTP, a last `SELECT` failed after 16,384 rows, and the `UPDATE` before it was committed.

**Cause.** The request was committed before the streamed rows were read.

**Fix.** The query runs to its end before the commit, and its rows are held for the reply.

**Cost.** Those rows must fit into the gateway's memory.

**Tests.** `failing_last_query_leaves_writes`, in `crates/serve/tests/it/migrations.rs`.
