# 0800: A `char(n)` keeps its type through a query

**How it showed.** After [0722](0722-the-spaces-of-a-char.md), `k = 'ab  '` found nothing once `k` had passed through a CTE, `coalesce`, `max`, a window, a subquery or a full join. Nor did a subscription's filter or a policy, so `k <> 'ab  '` hid nothing.
A `char(n)` did not equal a `varchar` with trailing spaces, the items of a `char(n)[]` kept theirs, and `pg_dump` wrote the column as `text` (`column_type_not_kept`).

**Cause.** Only bare copies of a column were known to be of the type, and only in a query.

**Fix.** The catalog records which columns are `char(n)` or `varchar`. The binder derives that for every expression and every new column by PostgreSQL's rules, and trims what is converted to `char(n)`. A pattern sees the value padded to its length, as in PostgreSQL (`like_sees_no_padding`). `pg_attribute` shows a table's `char(n)`.

**Tests.** The records marked `column_type_not_kept` in `sql/tests/slt/corners.slt`, and the tests whose names begin so in `sql` and `gateway`.

**Cost.** The catalog's format has changed. A join of a `char(n)` with a `varchar` key is no longer a lookup by that key.
