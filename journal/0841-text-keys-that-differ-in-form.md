# 0841: Text keys that differ only in form became one row

**How it showed.** The text keys `1.0` and `1.00` of a table in PostgreSQL became one row in a `NUMERIC`, with no problem. So did UUIDs in upper and lower case, and `t` and `yes`.

**Cause.** The check of [0647](0647-values-that-changed-on-the-way.md) asked whether a key keeps its value. That is enough only if PostgreSQL compares by value too.

**Fix.** If a key's column is text or an enum there, or a domain or an array of those, each key must be exactly as Freshet prints it. So must any key that is a `TIME` here, which could lose a date or a zone. Any other is a problem, and the table waits.

**Test.** `replication::text_keys_that_differ_only_in_form_are_a_problem`, and the tests in `values.rs`.

**Cost.** Such a key is refused even if no other row has its value, since finding that out would take a scan for each change. A table whose text keys are all UUIDs in upper case must now declare them as `TEXT`.
