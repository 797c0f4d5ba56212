# 0062: PostgreSQL's protocol: a library's messages, our own conversation

**Problem.** `psql` and the drivers should work, including a statement that never ends, without a second set of unbounded
buffers beside those that HTTP keeps in check.

**Decision.** `pgwire` encodes and decodes the messages. We did not use its server, and did not try it: we wanted the size
of each message, the count of portals and the gateway's one limit on connections in our own hands, and cursors that are
portals too. The price is a conversation of our own to maintain.

- **A subscription's rows are whole rows, deleted and inserted**, not HTTP's `put` and `delete` by key. A result has one shape,
  and this one is the same for a view with a key and for a bag. Each epoch closes with a `progress` row, so a client that
  is cut off in the middle of one knows what to discard.
- **`\d` is recognized, not run.** Its queries need `regclass`, arrays and a dozen system tables. Matching the items of the
  select list is one small file. It serves only `psql`: any other tool gets an error rather than an empty catalog.
- **`ROLLBACK` warns** when something was written. Refusing `BEGIN` would be more honest still, but psycopg sends it unasked.

## Measured
Once, on real processes, on a shared machine: 60 `COPY`s of 20,000 rows, while one gateway was killed, one stopped and a
worker killed. A psycopg subscriber that reconnected twice with `after` saw only whole batches in 63 epochs, and ended
with the right rows.

`executemany` of single rows gave 9.7 rows a second, since each statement waits for its epoch. Gathering a pipeline's
`INSERT`s into one batch would cure that, and is not built.
