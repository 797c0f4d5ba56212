# 1547: A `char(n)` among other texts

Cases: `views.char_in_mixed_list_is_not_found`, and `views.char_of_several_lengths_loses_padding`, which stands.

**How it showed.** In a comparison with PostgreSQL, `c IN (s, v)` was false though `c = v` was true, for a `char(n)`, a `text` and a `varchar`. `concat` saw no padding in `nullif(c, 'x')` or `c::bpchar`.

**Cause.** All items of a list got one type, where PostgreSQL compares each column by itself. The second argument of `nullif` counted as a value that it may have, and a cast to `bpchar` forgot its operand's length.

**Fix.** If a `char(n)` is involved, only the constants stay in the list. The other two keep their operand's padding.

**Test.** The records under the first name in `sql/tests/slt/consistency.slt`.

**Cost.** None.

**What is left.** A `char(n)` is stored without its spaces, and its length belongs to its expression ([1442](1442-declared-lengths-and-places.md)). A subquery's column, `greatest` or `lag` that mixes lengths therefore has none.
A fix needs the length beside each value, yet out of its comparisons and keys. It was not tried.
