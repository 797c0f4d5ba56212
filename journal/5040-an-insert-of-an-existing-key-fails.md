# 5040: An `INSERT` of an existing key fails

**Problem.** A plain `INSERT` replaced the row of its key. Through Django and SQLAlchemy, a second claim on a load erased the first, and both clients were told that they had succeeded.
Each way in which that had lost a row had got a guard of its own: for columns that are left out, for rows in no order, for hidden rows, and four for a key from `now()`, one of which followed the time through tables and the client.

**Decision.** An `INSERT` or a `COPY` fails with 23505, with PostgreSQL's message, detail and names. It looks its keys up at some epoch, and its batch says so. The coordinator already refuses a batch if one of its keys may have been written after the epoch that it read.
So the epoch's choice affects only speed, and the coordinator and the workers are unchanged.

| Question | Choice | Why |
| --- | --- | --- |
| Who checks? | The gateway, before the batch is sealed. | A check on the workers would need no lookup, but a batch is acknowledged before it is computed, and a transaction must learn at its statement. |
| Which epoch does a lone statement read? | The newest that is computed, without a call to the leader. It asks again at the newest if it finds a key. | A series of inserts then does not wait for its own last epoch, nor for a view that holds that epoch up. |
| Which does a transaction read? | One with all that was acknowledged before the statement, also under `REPEATABLE READ`. | An ORM's `get_or_create` catches the error in a savepoint, so it must not be put off until `COMMIT`. PostgreSQL's index does not go by the snapshot either. |
| Two open transactions insert one key. | The second `COMMIT` fails with 23505. | A transaction holds no lock, so nothing can wait. |
| The transaction has also lost a row that it updates. | 40001 goes first, also at the statement. | With `UPDATE next SET n = n + 1; INSERT .. SELECT n FROM next`, PostgreSQL waits and takes the next number. A 23505 would be false, and nobody would retry it. |
| A key has the very microsecond of `now()`. | A transaction gets 40001, as before. | Snapshots of one epoch share their time, which PostgreSQL's do not. |
| The coordinator does not know a large batch's keys. | Its refusal is checked against the rows, and the batch is offered again under a lock. | So different keys never fail each other. |

**Tables that replace.** The upgrade gives every keyed table `on_conflict = 'replace'`, and nobody has chosen that. So three guards stay for such tables, since without them a program that works today would lose data in silence: columns that are left out, rows in no order, and a key that the statement or a default takes from `now()`.
The last is now a choice of which rows the general check spares. Gone are the second reading of the clock for a default, the tracking of stale times through tables and the client, and the check of a microsecond by the epoch before it.
The price is that a loader which writes many rows with `DEFAULT now()` as their key in one transaction now fails, as in PostgreSQL. And in a table that replaces, a key that has come from `now()` by way of another table or the client replaces its row. That used to be refused, so no working program did it.

**Speed.** psycopg on one connection, two workers on four busy cores, and builds at optimization level 1, so only the ratios mean much. The times are seconds, from three alternating runs against commit `8af3d21d`.

| Work | Before | Now |
| --- | --- | --- |
| 300 lone inserts, which mostly wait for the shared disk | 1.6, 6.9, 6.8 | 5.0, 5.4, 7.2 |
| `executemany` of 4,000 | 1.7, 1.9, 2.0 | 2.3, 2.4, 2.3 |
| A transaction of 1,000, each awaited | 1.2, 1.0, 1.2 | 2.0, 2.0, 1.9 |
| `COPY` of 10,000 | 0.03, 0.02, 0.02 | 0.08, 0.08, 0.07 |
| `COPY` of 200,000, by lookups | 0.14, 0.12, 0.15 | 0.67, 1.12, 1.02 |
| `COPY` of a million into 1.2 million, by a scan | 0.76, 0.67, 0.86 | 0.86, 1.36, 1.21 |
| `COPY` of 200,000 with a key of two columns, by a scan | 0.11, 0.12, 0.14 | 0.14, 0.30, 0.23 |
| `COPY` of a million beside a producer of that table | 0.63, 0.86, 0.74 | 1.3, 2.1, 2.3 |

The first version made one trip to the workers for each statement, and `executemany` took 6.3 s against 1.9 s. Now the keys of a pipeline's consecutive inserts are looked up together, while their replies are held back, so that the error still comes at the right statement.
Putting the lookup off until `COMMIT` would have been simpler, but a driver would have blamed another row of its batch, and a savepoint would have caught nothing. Making small queries without a trip to another thread came in the same change, and was not timed alone.
A statement that is awaited still pays for its trip.

The worst ratio is that of a `COPY` just small enough for lookups, which cost 3 to 5 microseconds a key. The profile is flat, with allocation on top, since each key becomes a literal of a query. A scan is quicker on a small table, but grows with it, and the gateway does not know a table's size.
A scan has the workers test the range of each of the key's columns, so keys that continue a sequence bring no row to the gateway. Beside a producer, a large `COPY` is checked and stored twice, the second time under a lock.

**What else it costs.** An `INSERT` into a keyed table needs the default pool, as an `UPDATE` always did. A statement that is sent again after an unknown outcome can be told 23505 by its own first attempt, unless it has a request's id, which gives 40003.

**Tests.** `unique_keys` in `crates/serve`, the test of interleavings against PostgreSQL, which also compares the errors' fields, and the rival claims in the promise check's scenario `constraints`.
Tests that wrote a key twice, or wrote while the workers could not answer, got the option on that table, so that they do exactly what they did.
