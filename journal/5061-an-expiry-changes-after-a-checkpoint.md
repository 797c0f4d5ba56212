# 5061: An expiry changes only after a checkpoint

This mends what remained of [4400](4400-a-stopped-table-keeps-its-own-time.md).

**The problem.** A stop holds a table's batches since the last checkpoint, and `RESUME` applies them under the expiry that the table has by then. A change between a batch and the stop could not be refused, so an overdue row came back.

| Option | Verdict |
| --- | --- |
| Keep every rule since the oldest held batch, and index the rows again at each. | It is exact and never waits, but adds state and a path that only a rare stop runs. |
| The gateway waits for a checkpoint before it sends the change. | Another gateway's batch can come in between. |
| **The leader holds the change until every replica has saved the table's batches, and holds newer batches behind it.** | No stop can then hold a batch from before the change. If the table stops first, the refusal of 4400 applies. |

The leader orders those checkpoints at once. A table's first expiry does not wait, since it applies to all earlier rows anyway.

**Cost.** The table's producers wait for one checkpoint. While a pool or a fork that reads the table is far behind, the statement fails after three waits of 6 s, between which the batches go in.

**Test.** `held_versions.expiry_ends_just_before_stop`.
