# 0554: The order of an array, a series or a sorted subquery

**How it showed.** `row_number() OVER ()` over `unnest` or a sorted subquery numbered the rows by value, and `ARRAY(SELECT unnest(..))` sorted its items (`order_of_rows_ignored`).

**Cause.** Only aggregates were given the order of what is in `FROM`. Nothing was given that of a set-returning function in a select list.

**Fix.** A window without an `ORDER BY` takes its rows in that order, though they stay peers. `ARRAY(..)` sorts by the input row, and then by the position in what it yields.

**Test.** The records under these names in `sql/tests/slt/consistency.slt`, whose answers are PostgreSQL's.

**Cost.** Those operators store the position too.
