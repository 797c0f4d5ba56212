# 1759: A key of one bit was refused

Case: `sources.pg_bit_key_is_refused`.

**How it showed.** After [1751](1751-more-of-postgresqls-keys-merged.md), a table waited at its first row if a column of its key was a `bit(1)` in PostgreSQL and a `boolean` here. It had worked before.

**Cause.** All bit strings counted as text, and `0` is not how Freshet prints false.

**Fix.** Bits of a fixed length do not count as text. Only strings of different lengths, such as `1` and `01`, can be read as the same value.

**Test.** Only the case covers it, since the decision is made by a query in PostgreSQL.

**Cost.** None.
