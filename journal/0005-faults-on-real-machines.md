# 0005: Faults on real machines

**Why.** A simulator has the network and the store that we imagined. This run had real ones: 8 workers, 2 coordinators and 2
gateways in use, each on a machine of its own, and SeaweedFS with three copies on four more, behind a proxy on each machine.
`freshet check` recorded from two machines while `freshet bench` sent 200,000 events a second to 1,200 views. Commit `c2cbb59`.

**Result.** The history passed every check, and all 1,200 views were right. No subscriber needed a second snapshot.

| fault | worst freshness (p99 of the worst second) |
| --- | --- |
| a worker's machine loses power | 0.9 s |
| a worker is cut off from everything | 2.1 s |
| a one-way cut between two workers | 2.7 s, and 2.5 s again when the one put out came back too early |
| 5% of a worker's packets are lost | 0.7 s |
| clocks jump: the leader +90 s, a worker -200 s, a gateway -60 s | none |
| the leader is cut off from everything | 2.0 s |
| the leader is cut off from the workers, but not from the store | 2.4 s |
| the leader hears everyone, and is heard by no one | 2.9 s |
| a gateway's machine loses power | 3.3 s |
| **every worker loses power**, with 1.4 GiB of state | **44 s**, during which both coordinators lost power and a worker's machine was destroyed too |
| one of the store's machines is destroyed | 125 s, for which the store took no writes; then it resumed by itself |

## The 44 s were ours
Eight workers that all restore at once each had 192 reads in flight. The store slowed down, so every read was hedged, twice. Then
the coordinator took the slowest readers for cut off from the store, and put them out, which started their loads again
elsewhere. We had thought of hedging as free because it is rare; in a crowd it is not rare.

Now a request waits longer for its hedge the more are in flight, and a restore reads in fewer, larger groups.
Seven workers restoring 0.75 GiB from a small, healthy store, new and old code in turn, twice each:

| | time | reads |
| --- | --- | --- |
| new | 3.9 s, 12.7 s | 1,844, 3,091 |
| old | 14.3 s, over 22 s | 7,844, 16,473 |

On the replicated store, once it had lost a machine, neither finished such a restore within 70 s. The table above was not run
again. Restoring everything from an object store is still slow: a chain is read from up to 64 objects.
