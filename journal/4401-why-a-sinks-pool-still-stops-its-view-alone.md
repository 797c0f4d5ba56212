# 4401: Why a sink's pool still stops its view alone

The case is `smaller_pool_stops_sinks_view_alone`, and [4108](4108-what-a-sink-of-events-still-nets.md) has the full fix, a backlog in every pool. We looked for a smaller one by reading, and built none of these.

- **Stop the view in all pools.** The larger pool has finished the epoch, and shown later ones, before the smaller one has tried a fork and frugality and given up. That would only shorten the gap, and would end the promise that another pool keeps serving.
- **Do not stop it, as with `max_lag`.** A pool that lags gets through in the end. One that lacks the memory halts in the same epoch at every try, and may take its workers with it, and so its other views.
- **Leave the view's fork without members until `RESUME`.** That would keep every epoch. But `RESUME` builds a new view from the present, and would have to replay the fork instead. The coordinators would keep all epochs in memory meanwhile, and a fault that stops a view outside a fork would need one first.
- **Refuse a sink of events on a view in several pools.** That breaks programs which follow the manual, and which lose nothing unless such a fault comes.

So the sink still names the epochs, and waits before them until somebody accepts the gap.

## Three leads that were no bugs
- `make_way_for_sinks` can open a 33rd fork. It takes all running views from the old one, which then only ends its sinks' epochs and closes. To keep to the limit there, a sink would have to wait or a sound view be stopped. This was read, not run.
- The `expect` in `Chunk::report` holds, as read. It is asked only for the columns of a lineage, which come from a select's columns or an aggregate's groups, and the selector reads all of those.
- A fork does not start again on a worker that has shrunk from 1 GiB to 32 MiB. We saw that with 134 MiB of state. It is the wait for memory that any team has, and `problems` says so and asks for workers.
