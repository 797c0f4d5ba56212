# 0647: Values from PostgreSQL changed their meaning

**How it showed.** `segment = 'BUILDING'` found no row of a `CHAR(10)` (`pg_char_keeps_padding`). The keys 1.5 and 1.501 became one row in a `NUMERIC(9, 2)`.

**Cause.** Each value's text was read as the column's type here, with no regard to what it meant there.

**Fix.** The padding of `char(n)` is removed, in domains and arrays too. A key that its number or date type would round or cut is a problem, and the table waits.

**Test.** `pg_char_keeps_padding` and `keys_that_round_to_one_value_are_a_problem` in `replication.rs`, and the tests in `values.rs`.

**Cost.** Such keys are parsed twice. One is refused even if no other row has the rounded key, and that includes the text `007` in an integer column.
