# 0013: A large cluster's levels go through hubs

**Problem.** On 50 machines of 6 workers, at 2M events a second over a grid of two hops, each of an epoch's six barriers took
42 to 92 ms, although the engine needed about 1 ms and the whole exchange carried only 50 MB/s. The time went to the cost of
each message on the slowest machines. [0011](0011-exchange.md) had counted messages for each worker; the network charges them
to each machine.

**Options.** One member of each machine becomes its *hub*. The others hand it everything in one frame and get everything back
in one. The hubs talk directly, or through a grid of their own. One level, counted in the tests' cluster, with 20 bytes for
each pair:

| workers | route | frames | most peers of a machine on other machines | hops | bytes over payload |
| --- | --- | --- | --- | --- | --- |
| 50 x 6 | grid2 | 9,804 | 208 | 2 | 2.3 |
| | grid3 | 5,142 | 113 | 3 | 3.1 |
| | hubs | 2,950 | 49 | 3 | 3.2 |
| | hub-grid | 1,114 | 14 | 4 | 4.1 |
| 125 x 8 | grid3 | 27,000 | 208 | 3 | 3.4 |
| | hubs | 17,250 | 124 | 3 | 3.4 |
| | hub-grid | 4,305 | 25 | 4 | 4.4 |

Two of a hub route's hops stay inside a machine. On 50 x 6 real workers an epoch of seven levels then took 60/74/203 ms at
p50/p90/p99 with hubs, and 58/108/256 ms with the hub grid. Those were other machines than the grid's figures came from.

We then ran the routes in turn on one set of machines, for 15 s each at 2M events/s with 400 subscribers. A run had 30 s in all,
and four of the eight did not leave a full record in that time, so this is thinner than it should be:

| route | freshness p50 | p99 | workers' cores | runs without a record |
| --- | --- | --- | --- | --- |
| direct (full mesh) | | | | 1 of 1; accept queues overflowed |
| grid2 | 272 ms | 2,145 ms | 32 | 2 of 3 |
| grid3 | 235 ms | 1,370 ms | 26 | |
| hubs | 216, 215 ms | 426, 530 ms | 19, 20 | 1 of 3 |

So much of the first gain was the better machines, but the tail and the cost are the route's.

**Decision.** Direct up to 32 workers, hubs up to 64 groups, and the hub grid beyond. We had guessed that at 50 hubs their grid
would win, as it has under a third of the network's messages; its extra hop cost more in the tail. Where the workers have a
machine each, groups are of about the square root of the cluster.

**Price.** All of a group's bytes pass through one thread of its hub. So workers report their traffic, and when a group has been
over 60 MB/s for 5 s the cluster moves to the plain grid, and back after a minute under 20 MB/s. Those limits, and the 64, are
judgements: the simulator exercises the change, but we have not measured where a real hub saturates. `--route` overrides it all.
([0321](0321-what-a-stage-waits-for.md) raises the limits.)
