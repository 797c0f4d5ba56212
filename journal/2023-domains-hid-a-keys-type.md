# 2023: Domains hid a key's type

Cases: `sources.pg_bit_domain_key_is_refused` and `sources.pg_keys_merge_under_nested_domains`. An independent review of [1759](1759-a-key-of-one-bit-was-refused.md) found them.

**How it showed.** A table waited at its first row if its key was a domain over `bit(1)` in PostgreSQL and a `boolean` here.
And with a domain over a domain over `text[]` there and a `numeric(9, 2)[]` here, the keys `{1.0}` and `{1.00}` became one row, and no problem said so.

**Cause.** The query that decides whether a key is a text in PostgreSQL looked through only one domain, and not at the length that a domain declares.

**Fix.** It follows domains and arrays to the type beneath them, to any depth.

**Tests.** Those of the cases' names, in `freshet/tests/it/replication.rs`.

**Cost.** A small recursive query for each column in each inspection, which was not measured.
