# 0701: A dropped column can't be read in ON CONFLICT

**How it showed.** After `DROP COLUMN password`, a new token read the old values with `ON CONFLICT (id) DO UPDATE SET city = people.""` (`dropped_column_is_readable`).

**Cause.** A dropped column keeps its position and gets the empty name. `ON CONFLICT` put all columns in scope, so that name and `people.*` reached it.

**Fix.** Dropped columns are left out of that scope, as they are of all others. The empty identifier is a syntax error, as in PostgreSQL.

**Test.** `dropped_column_is_readable` in `crates/gateway/tests/it/access.rs`.

**Cost.** None.
