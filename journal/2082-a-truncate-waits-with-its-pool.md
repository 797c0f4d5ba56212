# 2082: A `TRUNCATE` waits with its pool

Case: `durability.truncate_has_no_way_past_damage`, which did not stand. [1821](1821-typescript-missed-bytes-of-another-realm.md) had noted the wait.

A `TRUNCATE` of a table that has materialized views builds them again, and swaps them in when they are complete. If their pool is stuck on a damaged batch, it waits like any other statement that builds a view, even if the batch is of that table.

The wait is named and has ways out, which we tried with real processes. The status is not `healthy`, and `problems` names the object. A `DROP` of the table or of its views is applied beside the waiting request, which then fails with `replacement_failed`.
Without its views, the table can be truncated at once, and the pool goes on. [The guide](../docs/how-to/changes.md#empty-a-table) now says so. No code was changed.

We did not make the `TRUNCATE` itself pass the batch. The old table can be left out of a stuck epoch only once it is gone for good, and until the swap the request may yet be given up.
To swap before the backfill has ended would give up views that work for ones that may never be complete, since the damage may as well be in a batch that only the backfill reads.
