# 1601: A long `name` and an empty `jsonb` array

Case: `views.long_name_and_empty_array_differ`, which stands.

**How it showed.** A review of [the listed differences](../docs/reference/sql-differences.md) found two that give another answer than PostgreSQL without an error. A cast to `name` keeps more than 63 bytes,
and a top-level `[]` is greater than JSON's `null`.

**Cause.** A `name` is only another word for `text`. A `jsonb` is stored in a form whose bytes sort as its values do, and that form has no exception for the empty array, as PostgreSQL's comparison has.

**Fix.** None yet. There was no time for an attempt. The second needs a change of the stored form.

**Test.** The case runs as expected to fail.
