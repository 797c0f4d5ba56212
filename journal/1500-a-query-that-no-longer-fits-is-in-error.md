# 1500: A filter or a live query that no longer fits its view is in error

**How it showed.** After `CREATE OR REPLACE` took a column away, a subscription whose filter or live query named it got an `end`, with all its other views (`replacement_ends_unfit_subscription`).
One who resumed got status 400. The interface promises a `snapshot`, "and never an `end`". This supersedes what [1184](1184-four-caveats-that-are-bugs.md) says of it.

**Cause.** A request that could not be resolved again was ended as a whole.

**Fix.** The interface already has a state for a query that would fail if it were run afresh: it is in error. So the snapshot shows that query or view with its error, the other views go on, and a later definition that fits heals it.
The same holds after `DROP COLUMN`. A filter whose column no view has any more puts the replaced views in error, so that they are never sent unfiltered.

A gateway can't tell whether a request with `after` was ever valid, since the catalog keeps no old columns. It takes it for valid if its relation has ever been replaced, renamed or altered, or is a plain view. Otherwise, and without `after`, it is still a 400.

**`SUBSCRIBE`.** PostgreSQL's protocol describes a result's columns once, before its first row, and a cursor or a `COPY` has only one result. So no gateway can send rows with new columns in it. Sending only the old columns
would work only where the new view has them all. The statement now fails with SQLSTATE 0A000 and a hint to run it again, which is what PostgreSQL does to a prepared statement whose columns have changed. It used to give an `end` row, which clients take as final.
An error is an interruption, after which the client resumes and gets the promised snapshot.

**Tests.** `replacement_ends_unfit_subscription` in `crates/gateway/tests/it/changes.rs`, and `subscriptions` in `psycopg_client.py` beside it.

**Cost.** The reason `columns_changed` is gone from `SUBSCRIBE`. A mistyped query with `after`, over a relation that has been changed, gets its error in a snapshot and not as a 400.
