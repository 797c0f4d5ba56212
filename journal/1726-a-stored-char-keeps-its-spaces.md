# 1726: A stored `char(n)` keeps its spaces

Case: `views.stored_char_of_several_lengths_loses_padding`.

**How it showed, and the cause.** See [1722](1722-a-char-of-several-lengths.md). A table or a materialized view had no place for a value's spelling.

**Fix.** It has one now: a column without a name, which is declared as the spelling of another. The visible column is as before, so keys, indexes, filters and what subscribers get are too.
`INSERT`, `UPDATE`, `ON CONFLICT`, every format, Debezium and followed tables fill the new column. A view's comes last, and `delivery` leaves it out of each row.

**The option that lost.** With the spaces in the visible column, a key or a lookup would have told `'a'` from `'a '`.

**Tests.** The records under the case's name in `sql/tests/slt/kinds_of_text.slt`, and the gateway's `stored_spaces_of_a_char_do_not_reach_subscribers`. The test harness and the fuzzer now compare only a view's visible columns.
By hand, 50 statements and a followed table with large unchanged values agreed with PostgreSQL. Debezium's path was not tried with such a column.

**Cost.** Such a column is stored twice, and the catalog's format has changed. A gateway copies each delta of such a view once more, so that a row in which only spaces change is not sent.
If the second column is the 65th or later, an update that leaves out its large value is refused, as for any such column.
