# 5341: A shared scan keeps only the rows that pass a query's whole condition

**Problem.** Sixty live queries with 80 rows each ran on a gateway of 256 MiB. When it restarted, half of them were ended as too costly. The scan that they shared gave each a copy of all rows that passed its comparisons of bytes, which for `ILIKE` or an `OR` of two columns was the whole view.

| option | outcome |
| --- | --- |
| Let the queries wait for the next scan | Not built. Each would still copy the view, and they would start a few at a time. |
| Start each query's evaluator, and feed it page by page | Not built. Its rows are taken back to an earlier epoch before it starts, and the scan would wait for each reader's turn on the threads. |
| **Test the rest of the condition on each page, and drop the rows for which it is false or NULL** | Chosen. |

The test only saves memory, since the evaluator tests each row again. So a row on which the condition fails is kept, and a condition that takes too long or too much memory is given up, after which its query keeps all rows as before. A page is decoded once for all queries that have no other condition.

120 such queries over 200,000 rows now all resume, for 4.4 CPU-seconds of the gateway's (`crowds.reconnect_ends_small_live_queries`, one run).

A gateway now also tells when live queries are late. A query's lag alone can't say that, since it also grows when its subscriber reads slowly. So the gateway counts the time that one catching up spends waiting for threads and running on them.
