# 0131: A gateway asks a worker that it can't reach through another

**Problem.** Every answer needs every member, so one cut link left a gateway stale for as long as it lasted.

| option | why not |
| --- | --- |
| put the worker out | one gateway's trouble would cost all of them a recovery, and a bad gateway could empty the cluster |
| hang up on the subscribers | it does nothing for a single gateway, nor for `SELECT` |
| go through the leader | snapshots would queue ahead of its orders |

Only the chosen way was built. An answer that is 2 s overdue brings a probe on a new connection. If that is not answered in 0.4 s,
questions go through another member, and through the next if they are overdue again. The probe tells a cut link from a busy worker,
whose large answers should not take two hops, and its answer ends the detour. Twelve simulated runs with a link cut for 30 s all
stay under the 5 s limit; without detours the test fails. It was not tried on real machines.

## A query's catalog
A gateway that was behind bound a `SELECT` by its old catalog. That was documented as right for the epoch named, but the interface
says that DDL answers once it is usable on any gateway. And a plain view has no id for a worker to refuse, so its old definition was
run even at a `min_epoch` after the change. Queries and writes now confirm the catalog with the leader, as subscriptions did.

The price is a log entry, which concurrent queries share. The median of 101 small `SELECT`s in a row, on a directory store and a
shared machine, old and new alternately: 3.3, 2.7 and 3.1 ms before; 18, 21 and 20 ms after. A lease would be cheaper, but would
rest on clocks. Our first regression test passed without the fix, because a woken gateway reads the news before the request.
