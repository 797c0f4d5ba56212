# 3150: A review of schemas, grants and sources

This reviews [3140](3140-schemas-and-swaps.md), [3141](3141-constraints-come-before-the-log.md) and [3142](3142-sources-for-production.md), on clusters of real processes with two workers.

## What did not hold

- **A policy's subquery leaked.** Ann lost her desk, 16 rows came and went, and she got it back. When she resumed, the subquery had no net change, but her delta was too large and was cut short. Four deltas had rows of the time between.
  A delta that is cut short now compares the subquery at its own epoch too, and she gets a snapshot if it differs.
- **A replacement was swapped in before it was built**, if it was forked off during its backfill. The request succeeded, and the old view was gone. Epochs from before a fork list the build only under its parent, so the fork seemed to have none.
  A fork's views now also wait for the builds that are listed under its parent. So one may wait longer than it must. Telling the two cases apart would need each epoch to say which forks its catalog has.
- **`REVOKE` missed a renamed view.** Under the new name it left the screens of the old name running, and under the old name it was refused. Both now work.
- **An imported token with `*.*` came to cover everything.** In format 2 that was a prefix, and in practice covered nothing. The import now replaces it with the names that it covered.
- **`sslrootcert` had stopped checking the host's name** with `prefer` and `require`, as in libpq. Converting old sources to `verify-full` would have left the same statement weaker in a new store. So the check is back, and `verify-ca` is the way to skip it.
- **Arrays of enums were ordered by spelling.** Ranking their items was less code than refusing each place that orders. Such columns are now imported as enums too.
- **A later label could not be ordered** until the table was made again. `ALTER COLUMN .. TYPE ENUM (..)` now sets the labels, and backfills the views whose plans have them. The test compares 31 queries with PostgreSQL, before and after.

## A wrong guess

A test of replacements hung, and we blamed forks. But its workers have no supervisor, and never fork. It needed a join of 60,000 equal rows with themselves to overflow a count, which is quick only if they arrive as one row. It now reads them from a view.
Trying the guess on real processes is what found the early swap.

## What held

- A token with `*` reached no other schema by a quoted name, `search_path`, an index, a former name, or the hidden name of a shared view. A swap that would drop row security was refused.
- A policy's table could lose neither itself nor a column that the subquery reads, and the policy followed it through a swap and a rename of its schema.
- Ann changed her desk 60 times, with one screen on a pool whose worker was paused and killed, and one on a forked view. Both had exactly her row after every message.
- With `--jwt-role-claim`, a JWT was refused if it had two tokens' names, an administrator's, none, or only the default claim.
- Defaults, checks and generated columns were right through `INSERT`, upserts, `UPDATE`, a transaction, `COPY`, JSON, CSV, a repeated batch, and Protobuf from Kafka.
- A sink to PostgreSQL equalled its view after swaps there and back, a worker's crash, a swap to a copy whose original was dropped, and `TRUNCATE`.

## Open questions

- Should a source set an enum's labels by itself? Until somebody does, ordering by a new label is an error. If two labels exchange their names there, the order here is wrong without an error.
- A pattern that covers a view's former name still lets its subscribers go on, also after `SET SCHEMA`. Should a move to another schema end them?
