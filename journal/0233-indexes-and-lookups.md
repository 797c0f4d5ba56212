# 0233: An index is a view, and a lookup is not planned

**Problem.** A `SELECT` by key sent the whole view to the gateway: 90 ms, and 28 a second, on 2M rows.

## Where an index lives
| option | outcome |
| --- | --- |
| Beside each vnode's rows, pointing into them | Not built. It needs its own building, saving, moving and spilling. |
| **A hidden materialized view with all columns, placed by its first column** | Chosen. It gets all of those as any view does. |

A view with a key stores its rows under that key, so it needs no index for it.

**Price.** An index is a whole second copy. All rows with one value of its first column are one entry of the state, which a lookup reads
through. Later columns and ranges make nothing cheaper.

## What a lookup costs
With the scan gone, one gateway answered 4,894 lookups a second over HTTP on 2.1 cores, and 4,877 over PostgreSQL's protocol on 1.5
(2M rows, on a machine that was shared and overloaded). The profile was mostly planning, and waking threads: each statement went to a statement's thread and
back, and asked the coordinator whether the catalog was current.

- Statements that differ only in the values of their equalities now share one plan, and run on the thread that read them. The first of each
  form is also planned in full, and the short way is used only if both find the same lookup.
- One check of the catalog serves all statements that began before it.
- Lookups that wait at the same time go to the workers in one question.

[The benchmarks](../docs/benchmarks.md#live-queries) have the result.
