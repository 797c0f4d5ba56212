# 2280: An attack on 2160

An independent review tried to break [2160](2160-an-epoch-far-ahead-of-a-restored-cluster.md) with real processes. It found no bug, and changed no code. Each trial ran once, from a script that is not in the repository.

The Python and TypeScript clients followed two views and a live query in one subscription. `freshet watch` followed the two views, both as JSON and on a terminal.

| Trial | Result |
| --- | --- |
| All four moved from an original that had skipped 200 days to its copy, whose two gateways were then restarted in turn. | Each went back once, with a snapshot, and ended with the copy's rows. After every message, the two clients' views and query agreed with each other. |
| A poll and a `SUBSCRIBE` came to the copy with that epoch. | Each got a snapshot, and went on from its epoch. |
| A gateway of a restored cluster was paused while the coordinator restarted, which left gaps of 4 to 15 million. Polls of views and of a live query then came to it with an epoch beyond the gap. In three rounds of five, the leader was paused too for the first 2 s. | No poll got a snapshot or a lower epoch. The four subscribers got neither, though their other gateway was killed in each round. |
| A poll came to a cluster that had never been restored, with an epoch that was a trillion ahead. | It got no message, and kept its epoch. |
| A query came to the copy with the original's epoch as `min_epoch`. | It waited 60 s, and got status 503. So it is never answered at an epoch below the one that it asked for. |

A lagging gateway is safe because it asks the leader before it judges an epoch that it has not reached, and refuses the request if there is no answer. A leader sends its gaps to a gateway as soon as that connects.
