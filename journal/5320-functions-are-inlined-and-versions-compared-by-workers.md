# 5320: Functions are inlined, and versions are compared by the workers

**The problem.** The formula for a distance was pasted into every view, and a ping that came late moved its truck back.

## Functions

| Option | Why, or why not |
| --- | --- |
| A call in the plan, which workers evaluate | The optimizer would not see a spatial predicate or a window inside it, and a replacement would make views retract rows that they never had. |
| Substitute the arguments' text | A name in an argument could be captured by the body's own tables, and the parameter's type would be lost. |
| **Bind the body in the call's place, with bound arguments** | No plan, stored state or worker knows of functions. |

A body that is one expression is bound in the caller's own level, with the caller's names hidden. As a correlated subquery, `now()` in it would be a lateral join, and no sliding window would be found.
`$1` becomes a name when the body is parsed, because a dozen places take a placeholder for the statement's own parameter.

A replacement makes the calling views again, as `TRUNCATE` does, so staging, sinks, forks and the refusal to lose history came for nothing. One place did not: a stopped view over a retention is carried over if its text and its sources are unchanged, and now its functions must be too.

PostgreSQL binds a call to a function's OID. We store a view's text, so a later overload could change its meaning when it is bound again. A view therefore sees only functions with numbers below its own, as it already does with columns.

A live query that calls any function is planned again when any function changes. Tracking each one fails when an overload is dropped: the query then means an older function, and a reader who resumed would get deltas on rows that she never had.

## Versions

The comparison is in the workers' keyed table, so a batch reads nothing and costs what it did. The result must not depend on how an epoch is cut into steps, which gave three rules:

- The sender no longer drops a key's earlier writes, and a step with a delete applies its writes in order, since a delete forgets the version.
- An expiry must rise with the version. Otherwise a row that arrives expired holds off an older one only if both are in one step.
- A transaction kept only each key's last write, so `DELETE` and an older `INSERT` would have left the old row. It now sends every delete.

We considered making each `INSERT` a checked upsert, which would let a transaction read its own pings. It takes 4 to 9 ms a statement, and conflicts with the stream of pings. So that read is refused.
