# 2241: Nested domains kept the padding of an array's items

Case: `sources.pg_char_keeps_padding_under_nested_domains`. An independent review of [2023](2023-domains-hid-a-keys-type.md) found it.

**How it showed.** If a column in PostgreSQL had a domain over a domain over `char(3)[]`, its items arrived with their padding, so `v[1] = 'a'` found no row.

**Cause.** 2023 corrected one of two subqueries that looked through only one domain.

**Fix.** Both now use the same recursive query.

**Test.** That of the case's name, in `freshet/tests/it/replication.rs`.

**Cost.** One more small recursive query for each array column in each inspection, which was not measured. Rows that were copied before keep their padding until they change or are copied again.
