# 0652: Copies from PostgreSQL were begun again for ever

**How it showed.** While updates that need a copy kept coming, no table advanced (`pg_copy_never_lands`). While a new table's copy kept failing, no copy of more than 5 s finished (`pg_bad_table_starves_a_copy`).

**Cause.** A copy could be sealed only with all changes that had come since it began, so one bad change discarded it. A retry ended the session, whatever that was copying.

**Fix.** A copy that holds up the other tables is sealed exactly at its own position, and the stream is read no further until then. The definitions are read from its snapshot, so nothing later can spoil it. A new table's copy is made in that way after it has been spoiled once. A new table whose copy has failed is retried alone, when no other copy runs.

**Test.** The tests of these two names in `replication.rs`.

**Cost.** The changes that were made during such a copy are read after it, and not meanwhile.
