# 1915: A subquery took one long name for another

Case: `views.subquery_takes_one_long_name_for_another`, found by an attack on [1725](1725-identifiers-are-cut.md), which caused it.

**How it showed.** The names of the tables `x` and `y` shared their first 63 bytes. `DELETE FROM x WHERE EXISTS (SELECT FROM y WHERE y.id = x.id)` deleted every row. A join of the two was refused.

**Cause.** Relations keep their whole names, but a `FROM` clause knew them by the cut ones. So `x.id` meant the innermost table that began alike.

**Fix.** A `FROM` clause keeps whole names. A qualifier means the table or alias that has exactly its name, and only if there is none, the innermost that shares 63 bytes with it.

**Test.** `sql/tests/slt/own/long_names.slt`.

**Cost.** Two aliases that differ only after 63 bytes are told apart, as they were before 1725, while PostgreSQL takes them for one.

## A view changed its table

Case: `views.view_by_cut_name_changes_its_table`, from the same attack.

**How it showed.** A view had a relation's name in the cut form. It failed once a second relation began alike, and then read a third that was given exactly that name. A materialized view kept its rows in that run.

**Cause.** A view's query is stored as text, and its names are looked up again when it is used.

**Fix.** The text is stored with the whole name in place of the cut one.

**Test.** The last records of `sql/tests/slt/own/long_names.slt`.

**Cost.** Such a query is bound once more for each of those relations, and the catalog shows the view's definition with the whole names.
