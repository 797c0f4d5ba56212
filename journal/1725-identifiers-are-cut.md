# 1725: Identifiers are cut

Case: `views.long_identifier_is_not_cut`.

**How it showed.** A header, the keys of `to_json` and the system catalog had names of over 63 bytes, and a name that PostgreSQL cuts did not find its column.

**Cause.** Nothing cut them, for fear of [losing a producer's field](1721-a-name-is-cut-and-an-empty-array-sorts-first.md).

**Fix.** The parser cuts every identifier. A field's name is cut in the same way, in every format and in Debezium's events, and so is the column of a subscriber's filter.
A table remembers the whole names that were written for it. So another long field that begins alike is still ignored, and does not fill the column.

A relation keeps its whole name in the catalog, since URLs, subscriptions and tokens use it. Cutting it would also make `LONG_late` and `LONG_errors` mean the table itself, and a query of its late rows would silently read all the others.
The system catalog shows the name cut, and SQL takes that form too. The names that are made up for indexes are shortened as in PostgreSQL.

**Tests.** The record under the case's name in `sql/tests/slt/kinds_of_text.slt`, `a_field_may_have_the_whole_name_of_a_column_that_was_cut` in `formats`, and the gateway's `stored_spaces_of_a_char_do_not_reach_subscribers`.

**Cost.** The catalog's format has changed. Subscribers get a long column's name cut, and two columns that share 63 bytes are refused, as in PostgreSQL.
Two relations may still share them, but then only their whole names find them, and the system catalog lists both under one name. [1915](1915-a-subquery-took-one-long-name-for-another.md) has two bugs that came of it.
