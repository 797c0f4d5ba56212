# 3700: A repeated migration erased an update

**Found by.** An independent test of migrations, with the case `repeated_migration_erases_update`.

**How it showed.** Two transactions sent `ADD COLUMN IF NOT EXISTS` and updated one row. Both committed, and the first one's value in the new column became NULL.

**Cause.** A commit with DDL stamped its batch with the table's newest version if the columns looked alike, whoever had altered them.

**Fix.** Each offer of the batch first checks that nobody else has altered a written table, by the test that statements already used.

**Cost.** The second transaction gets 40001.

**Tests.** `repeated_migration_erases_update`, in `crates/serve/tests/it/migrations.rs`.
