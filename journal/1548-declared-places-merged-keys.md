# 1548: Declared places and lengths merged PostgreSQL's keys

Case: `sources.pg_keys_merge_by_declaration`.

**How it showed.** A table with a key of type `timestamp(0)` followed one whose key was a `timestamp`. Of two rows within one second, the later replaced the earlier, and the status named no problem.
The same happened to texts that differed in trailing spaces, in a `varchar(n)` or `char(n)`, and to arrays whose items were rounded.

**Cause.** The check that a key is not rounded knew only a column's type. Since [1442](1442-declared-lengths-and-places.md), ingestion also applies the declared places and length. The other two had never been checked.

**Fix.** The check applies the declaration too, and looks at each item of an array. The table waits and names the key, as it does for a number.

**Test.** `pg_keys_merge_by_declaration`, in the gateway's `source/postgres/values.rs`.

**Cost.** Such a table waits at the first key that would be altered, even if no other row has the result. Every key but a text is now parsed and printed once more.
