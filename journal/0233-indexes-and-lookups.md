# 0233: An index is a view, and a lookup is not planned

**Problem.** A `SELECT` by key sent the whole view to the gateway: 90 ms, and 28 a second, on 2M rows.

## Where an index lives
| option | outcome |
| --- | --- |
| Beside each vnode's rows, pointing into them | Not built. It needs its own building, saving, moving and spilling. |
| **A hidden materialized view with all columns, placed by its first column** | Chosen. It gets all of those as any view does. |

A view with a key stores its rows under that key, so it needs no index for it.

**Price.** An index is a whole second copy. All rows with one value of its first column are on one worker, and a range
of that column has no use of the index.

## What a lookup costs
With the scan gone, one gateway answered 4,894 lookups a second over HTTP on 2.1 cores, and 4,877 over PostgreSQL's protocol on 1.5
(2M rows, on a machine that was shared and overloaded). The profile was mostly planning, and waking threads: each statement went to a statement's thread and
back, and asked the coordinator whether the catalog was current.

- Statements that differ only in the values of their equalities now share one plan, and run on the thread that read them. The first of each
  form is also planned in full, and the short way is used only if both find the same lookup.
- One check of the catalog serves all statements that began before it.
- Lookups that wait at the same time go to the workers in one question.

That cut the gateway's CPU to 0.3 cores, and left the rate at 3,925 a second. **The wrong guess** was that CPU had been the limit. One
client alone took 10 ms for each lookup: the coordinator answers a check only with its next log entry, at its next tick.

| option | outcome |
| --- | --- |
| No check for lookups | Not built. After a `DROP` or a rename had been answered, another gateway could still read the old name. |
| The coordinator answers at once | Not built. A deposed leader would vouch for an old catalog. |
| **A check vouches for 50 ms, and DDL is answered no sooner than 50 ms after it was made** | Chosen. |

Lookups that keep coming renew the lease, and never wait for it. The price is up to 50 ms for each DDL statement, and a reliance on two
clocks running at the same rate for that long. With a store whose writes take over 25 ms, the lease lapses, and lookups wait as before.

[The benchmarks](3310-benchmarks-before-the-first-release.md#live-queries) have the result.
