# 1729: An independent review of 1720 to 1723

Case: `views.lookup_misses_a_long_name`.

**How it showed.** `WHERE n = '..'` with 64 bytes or more found no row in a `name` column, if a query of the same shape had come before. A subscriber's filter found none either.

**Cause.** The gateway's template for a point query, and a filter, read their values without the binder, which is what [cuts them](1721-a-name-is-cut-and-an-empty-array-sorts-first.md).

**Fix.** A filter goes by what is declared of its column, and a `name` gets no template.

**Test.** The case's name, in the gateway's `tests/it/subscribe.rs`.

**Cost.** A point query on a `name` is planned each time.

**What held.** Each of these was compared with PostgreSQL 15.

- 36 queries over `jsonb` and `name`, as standing views and once, through 96 random writes and a restart with another number of workers. They had `[]` as a primary key, nested and in arrays, in joins, groups, windows and limits. An index on `jsonb` is refused, and one on a `name` was right.
- Seven subqueries of 90 joins whose rows carry their errors, as views beside their short forms, after each of 70 random writes. One was made again halfway. Of 490 answers 112 were errors, and the views recovered from them. Each answer was PostgreSQL's for the short form, or differed only in failing where the short form here did the same.
- The spellings of [1722](1722-a-char-of-several-lengths.md), as far as [1726](1726-a-stored-char-keeps-its-spaces.md) uses them.
