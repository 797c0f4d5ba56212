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

A test compares a hash of each such type's source text with a recorded one, so a change can't go unnoticed. It is easier to keep than sample values, which would
have to reach every variant. Its price is that a new name counts as a change, and that a changed type alias does not.

## Measurement

The second build was the first with format 2, a new field in the middle of the ledger and of a worker's `Identity`, and two of the planner's thresholds changed.
`scripts/bench-upgrade` replaced half of 2 coordinators, 2 gateways and 8 workers, created a view with the new planner, rolled back, replaced all, and raised the format. That is
24 restarts in about 50 s, under 50,000 events a second, on a machine that was busy with other work. In every run all 1,200 views were right, and subscribers resumed 150 times, always with deltas.

| freshness in ms, two runs each | p50 | p99 | max |
| --- | --- | --- | --- |
| at `c40c5a8` | 177, 217 | 1,496, 2,321 | 2,235, 2,955 |
| with identities compared by name and incarnation | 167, 214 | 922, 660 | 1,163, 1,200 |

We first put the miss down to the busy machine. But the log, still in format 1, had dropped the new field from the workers' identities. A new leader found that they differed from those
that the workers sent, and dismissed the workers. A test that upgrades to the same build can't see this. Of what remains, the slowest subscriber took 1.1 s to resume after its gateway's restart.

**Not covered.** Operators encode their rows and state by hand, and a change to that has no way but a new store. Rebuilding such state from the tables is not built.
