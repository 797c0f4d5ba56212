# 1722: A `char(n)` of several lengths

Cases: `views.char_of_several_lengths_loses_padding`, `views.text_after_a_char_keeps_its_spaces`, `views.listed_function_is_no_constant`, and `views.stored_char_of_several_lengths_loses_padding`, which [1726](1726-a-stored-char-keeps-its-spaces.md) fixed later.

**How it showed.** `concat` saw no padding in `coalesce(c, 'n/a')` once that had passed a subquery ([1547](1547-a-char-among-other-texts.md)). Random mixtures that were compared with PostgreSQL showed more, and so did an attack on [1513](1513-more-lists-with-a-real.md) and [1582](1582-a-char-missed-a-listed-subquery.md):

| What happened | Cause | Fix |
| --- | --- | --- |
| A mixture lost its padding in a subquery, union, group, window, array or `greatest`. Printing one that was a grouping key was refused. | A value has no spaces, and only its expression knew its length. | Such a variable has a *spelling* beside it: the same value with its spaces. Nothing compares it, and the optimizer removes it unless it is printed. |
| `coalesce(c, s) = 'h'` was false for the `text` `'h '`, and a union kept both. | We took any `text` to decide the common type. In PostgreSQL the first value does. | So it does here. |
| An array of constants and a recursive CTE lost the type `char(n)`. `left(s, 9)::bpchar` was padded to nine. | The first two were computed before their type was read. The third looked like a cast to `char(9)`. | They keep their types. |
| `r IN (0.1, row_number() OVER ())` missed the `real` 0.1, and `ROW(r) IN (ROW(0.1), ..)` found it. `'ab ' IN ('ab'::char(2), 'q'::text)` was false. | Windows and series never counted as constants, a row of one field counted as a value, and a list's type was only that of the value. | All follow PostgreSQL. |

**Tests.** The records under the cases' names in `sql/tests/slt/kinds_of_text.slt`. By hand, 1,000 random mixtures in up to two of 22 kinds of subquery agreed with PostgreSQL.

**Cost.** A mixture that is printed is computed twice. `coalesce(c, s)` now reaches a client without the trailing spaces of `s`, as every `char(n)` does.

**What is left.** A table or materialized view has no place for a spelling. Storing the spaces in the column itself would change what its subscribers get, and which rows its key tells apart. A hidden column was not tried.
