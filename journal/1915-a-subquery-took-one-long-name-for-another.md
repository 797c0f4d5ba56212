# 1915: A subquery took one long name for another

Case: `views.subquery_takes_one_long_name_for_another`, found by an attack on [1725](1725-identifiers-are-cut.md), which caused it.

**How it showed.** The names of the tables `x` and `y` shared their first 63 bytes. `DELETE FROM x WHERE EXISTS (SELECT FROM y WHERE y.id = x.id)` deleted every row. A join of the two was refused.

**Cause.** Relations keep their whole names, but a `FROM` clause knew them by the cut ones. So `x.id` meant the innermost table that began alike.

**Fix.** A `FROM` clause keeps whole names. A qualifier means the table or alias that has exactly its name, and only if there is none, the innermost that shares 63 bytes with it.

**Test.** `sql/tests/slt/own/long_names.slt`.

**Cost.** Two aliases that differ only after 63 bytes are told apart, as they were before 1725, while PostgreSQL takes them for one.

## Still open

Case: `views.view_by_cut_name_changes_its_table`, which is among [the known issues](../README.md#known-issues).

A view's query is stored as text, and its names are looked up again when it is used. If it has a relation's name in the cut form, a second relation that begins alike makes it fail.
A third with exactly that name is then read in its place. A materialized view kept its rows in that run. There was no time to try a fix.
