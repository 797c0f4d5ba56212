# 0243: One format number for all that is stored and sent

**Problem.** Values are encoded with postcard, which has no tags. Bytes from another version may decode without an error and mean something else.
Nothing checked versions, and an upgrade needed a second cluster.

| option | outcome |
| --- | --- |
| One version for the store and one for messages, each of which must be equal | Built first (`38ad59b`). It refuses safely, but allows no rolling upgrade. |
| A tagged encoding, such as Protocol Buffers | Not built. Every type would have a second definition. An old node would also drop unknown fields of the ledger in silence when it writes a snapshot. |
| **A range of formats in each build, and one format for the store that an operator raises** | Chosen (`cfff1f8`). |

A new build writes the old format until `freshet upgrade`, so nodes can be replaced in any order and rolled back. A new field has the type `Added<N, T>`, which takes no
bytes in formats before `N`. Two nodes agree on a format in the TLS handshake, which costs no round trip.

## Measurement

The second build was `c40c5a8` with format 2, a new field in the middle of the ledger and of a worker's first message, and two of the planner's thresholds changed.
`scripts/bench-upgrade` replaced half of 2 coordinators, 2 gateways and 8 workers, created a view with the new planner, rolled back, replaced all, and raised the format. That is
24 restarts in 53 s, under 50,000 events a second, on a machine that was busy with other work.

All 1,200 views were right. Subscribers resumed 150 times, always with deltas. Freshness was 177 ms at the median, 1,496 ms at p99 and 2,235 ms at worst, so the worst missed the 2 s.
The slowest epoch waited 1,465 ms for a new generation.

**Not covered.** Operators encode their rows and state by hand, and a change to that has no way but a new store. Rebuilding such state from the tables is not built.
