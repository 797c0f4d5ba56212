# 0244: Pools on separate machines

**Question.** [0241](0241-pools.md) measured pools on one busy machine. Do they isolate, and hide a harmed worker, when each node has a machine of its own?

`scripts/bench-pools` ran 1,200 views at 50,000 events a second for 20 s, with 100 subscribers and three workers of one thread in each pool. Every node had its own
virtual machine, and the store was SeaweedFS on two more. The machines were 2 to 3 ms apart, and their speeds differ by up to a factor of two. Two such clusters ran side by side.
In all 84 runs all 1,200 views were right at the end, and `freshet check`, which ran in the same pools, found every message of its subscribers right.

The first series had store machines of 2 cores, and one S3 server for all nodes. The second had 4 cores, and a second S3 server for all but the coordinator. It also ran a
build that was 35 minutes newer, so the gain is not shown to be the store's alone.

## The default pool beside another

Its p99 freshness in ms, for each run. The bar parts the two clusters. The goal is a rise of at most 100 ms.

| the other pool | first series | second series |
| --- | --- | --- |
| is absent | 275 \| 235 | 216 \| 229 |
| has a light view | 314, 343 \| 246, 243 | |
| has a view that explodes | 272, 316 \| 239, 245 | 221, 226, 227, 212 \| **334**, 227, 209, 209 |
| can't keep up, and ends 10 to 17 s behind | **408**, 281 \| 242, 248 | 217, 208 \| 222, 245 |
| loses a worker | 303, 289 \| 243, 244 | 261 \| 230 |

## A view in both pools

The worst freshness in ms. The goal is under 500 ms. Of each cluster's runs with a fault and two pools, the last harmed a worker of the other pool, and the rest one of the default pool.

| one worker is | first series | second series | with one pool (first series) |
| --- | --- | --- | --- |
| left alone | 346 \| 376 | 259 \| 247 | 421 \| 287 |
| killed | 345, **523**, 392 \| 314, 319, **589** | 242, 259, 240 \| 273, 250, 236 | 897 \| 488 |
| frozen | **506**, 371, 436, 458 \| 327, 304, 307, 292 | 269, 228, 243 \| 267, 288, 243 | 1,365 \| 1,363 |
| run a fifth of the time | **523**, 420, 408, 426 \| 368, 323, 337, 290 | 300, 233, 289 \| 248, 253, 275 | 782 \| 721 |

## Why some runs missed

We expected the misses to be the faults' doing, such as producers being held back before the harmed pool is suspected. Where the slow epochs show a cause, it is the store.

- The 589 ms came about two seconds after the harmed pool had caught up, in an epoch that waited 348 ms for one read.
- The 334 ms is one second, nine seconds after the exploding view had been stopped, in which a worker of the default pool waited 334 ms for one read.
- The first cluster of the first series reached 421 and 465 ms with no fault at all. In its 523 ms with a kill and its 506 ms, reads of 132 and 198 ms were among the slow steps. For its 523 ms with a slow worker and its p99 of 408 ms we found no cause.

Pools share the store, so a second pool does not hide its pauses. A slow read is sent again after about 30 ms, which does not help when the server itself stalls.
