# 2180: A parameter's first use settles its type

Case: `views.parameter_takes_two_kinds_of_text`, which [2121](2121-a-review-of-parameters-and-of-trimmed-steps.md) left open.

**Cause.** In PostgreSQL the first use of a parameter makes it a `text`, a `varchar`, a `char(n)` or a `name`, and later uses cast from that. Here each use read the value as a quoted constant.

**Fix.** A statement for which that can matter is first bound on trial, in `bind/first_use.rs`. Each use gets the value with a different run of white space after it, and so is recognized wherever a constant takes a type.
The trial lists the uses in PostgreSQL's order: the select list before `WHERE`, `HAVING` before `ORDER BY`, and windows last. A value for a column comes after the rest of its row.
The real binding then gives the later uses the value in the first one's type. A later cast to `text` prints a number or a date from that type too. No statement is refused for it.

**Test.** The case's name in `sql/tests/it/plans.rs`. Of 8,477 statements that PostgreSQL 15 accepts, nearly all with two uses, over 2,200 had differed from it and 36 still do. None that was right became wrong.

**Cost.** A statement is bound twice if it repeats a parameter without a type, and either has a cast or is given a value with trailing spaces or over 63 bytes. With `BETWEEN`, one mention of such a value is enough.
Where PostgreSQL can't deduce one type and refuses the statement, Freshet still answers, and now by the first use that gives a type.

## Two more that the comparison found

| Case | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| `views.constant_takes_the_wrong_kind_of_text` | `CASE 'a ' WHEN a_char` matched `'a'`, and the constant in `ANY (ARRAY[a_char, 'a '])` kept its space. | Each comparison gave the constant its type. | The first is a `text`, and the array's items get their common type. |
| `views.array_position_takes_a_number` | `array_position(texts, $1)` made the parameter an integer, so another use read `'05'` as 5. | The call is resolved as a subscript, and the type was taken from that. | It has the type of the array's items. |

The tests have the cases' names, in `sql/tests/slt/kinds_of_text.slt` and `sql/tests/it/plans.rs`. The fixes cost nothing.

## What stands

Case: `views.parameter_takes_type_of_later_use`. The remaining 36 are of three kinds, and a few of them are errors.

- **The attempt fails for a repeated key.** If an expression with the parameter must match another, for `DISTINCT ON` or `GROUP BY`, the trial's constants differ and it ends with an error. Each use then reads the value for itself, as before.
- **Other types than text are still inferred in the binder's order.** In `SELECT $1 || 'x' .. WHERE $1::numeric > 1`, the parameter becomes a number, so `'05.50'` loses its zero. Describing a statement has no values, and so no trial.
- **Some uses give no type here,** such as `$1 IN (5, 6)` and a branch of `CASE`. A later `$1::text` keeps the value's own spelling.

[2360](2360-a-parameter-as-text-and-number.md) has fixed most of the last two since.
