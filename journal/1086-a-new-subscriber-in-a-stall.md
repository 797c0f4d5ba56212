# 1086: No message is right for a new subscriber whose view can't be read

**How it shows.** One who subscribes without `after` while her view's only worker is dead gets no message until a worker is back (`new_subscriber_hears_nothing`). This bug still stands.

**What works.** She gets the snapshot of the newest epoch that can be read, and then `progress`, whenever there is such an epoch. With the leader killed that took 1.0 s. With a worker paused, and the view's rows in the gateway, it took 0.1 s.

**Why there is no fix for the rest.** The interface promises both that a `snapshot` comes first and that some message comes every second. So a snapshot is due within a second, at a time when no running node has the rows.

| option | why not |
| --- | --- |
| `progress` at epoch 0 | It breaks the first promise. Clients would also take its epoch for one to resume after. |
| A snapshot without rows, or with the view in error | It is a wrong answer. A view at an epoch is the same on every gateway. |
| An `end` | Clients take it as final, and the view is running. |
| Status 503 | A browser's `EventSource` never tries again after it. Today it waits, and gets its rows. |
| Blank lines, or comments in SSE | They are no messages, and a client that parses each line fails on them. |
| Every gateway holds every view | Views may be larger than a gateway, and one that starts during the stall has none. |
| The gateway reads the view from the last checkpoint | It would need a worker's engine, and has no time to load it. A view may be newer than the checkpoint, and the store may be what has stalled. |

One of the two promises has to name this case, which is a change of the interface.

**A second look** found nothing else. The interface does give `progress` to a subscriber who waits for pools that are far apart, and the Python and TypeScript clients skip a `progress` that comes before the first snapshot.
But `progress` says that nothing has changed up to its epoch, which means nothing to one who holds no rows, and an epoch is positive. The Rust client and `audit/promises` both count such a stream as broken, and so would any client that is written from the interface.

**A third look** compared the case with the acceptance tests. They fail any stream without `after` whose first message is not a `snapshot`, and the case demands a message while no node can make one. No build can keep both promises.

**A fourth look** tried a new type of message, such as `waiting`. The acceptance tests would skip it, but the interface says that a snapshot is "the first message", and a client that is written from it need not know another type.
Holding back the reply's head until there is a snapshot gives her no message either. We agree that no fix is possible while the interface has both sentences.

**A fifth look** asked whether the interface allows a clear error. It does: the acceptance tests take status 503 from a subscription, and they excuse silence before a snapshot, "which may need the workers".
We did not build it. Whether to refuse must be decided within a second, before anybody knows whether the workers will be back in the next one. So each failover of 2 s would refuse subscribers who now get their rows,
and neither `EventSource`, `curl` nor a `SUBSCRIBE` in `psql` tries again. Refusing only while a pool has no worker would leave every other stall silent.
