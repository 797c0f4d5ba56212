# 0230: Statements that can be stopped

**Problem.** One short `SELECT` for each core, with a costly constant in its `LIMIT`, stopped a gateway from taking batches and from
revoking the token that had sent them. The constant was computed by the planner, on threads that ingestion shared, and nothing could end it.
Seven short `SELECT`s whose replies were not read grew a gateway by 2 GiB.

| option | outcome |
| --- | --- |
| Estimate a statement's cost, and refuse the dear ones | Not built. Every function needs a rule, and the next one that is added has none. |
| Pass a deadline to every loop, and return an error | Not built. It changes the signature of all that plans or evaluates, also for the workers, which have no use for it. |
| A process for each statement | Not built. It would need the catalog and the rows sent to it. |
| **A supervisor for the thread, asked at interruption points, which unwinds** | Chosen. |

`supervise` installs a check for the current thread, and `interruption_point` calls it. Without a supervisor a point does nothing. The
allocator counts what the thread holds, so memory is limited whatever code allocates it, and nobody estimates it.

The check is also where a statement gives up its core. After 50 ms it goes to the back of the line, so that short statements pass long
ones. Decoding batches has other threads, and revoking a token needs neither.

With the same attack running, a bystander's batch took 0.1 s and the revocation went through. With the unread replies, the gateway peaked at 154 MiB with
`--memory 256MiB`.

**Price.** A statement is only as easy to stop as its longest stretch without a point. One search of one regular expression in one value is
such a stretch. Code under a supervisor must be safe to unwind from, so it holds no lock that others need.
