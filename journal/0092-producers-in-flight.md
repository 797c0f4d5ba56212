# 0092: The benchmark's producers keep several batches in flight

**Problem.** A batch is acknowledged when its epoch is sealed. A producer that waits for that before it sends again holds
back whatever falls due meanwhile, often by a whole epoch, and freshness counts from when an event was due.

**Options.** The core mix at 50,000 events/s for 6 s, 100 subscribers, 100 ms epochs, alternately, with a new seed each
time. The machine was shared, with a load of about 100, and the first pair ran while a test suite started beside it.

| `--in-flight` | p50, ms | p99, ms |
| --- | --- | --- |
| 1 | 275 / 216 / 219 | 572 / 292 / 302 |
| 16 | 286 / 153 / 157 | 539 / 231 / 238 |

**Decision.** Sixteen. It took about 60 ms off in the two quieter pairs, and showed no clear gain in the disturbed one.
A user whose producer sends one batch at a time should expect the first row, so the flag stays.

Order is the price. An append-only table needs none, so each batch in flight has a producer name of its own. A keyed table's
batches go under one name with consecutive numbers, and one that overtakes its predecessor gets a 409 and goes again.
Each key belongs to one producer, so the final rows do not depend on how epochs fall.

## No late rows
After a fault one producer may be far ahead of another, and would push the watermark past the other's rows. So none
sends more than 14 minutes of event time beyond the oldest unacknowledged event. Processes on several machines share that
position through a table in the cluster. It is stale when the cluster is slow, which only makes them more careful.
