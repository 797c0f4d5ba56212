# 2360: A parameter that is both a text and a number

Case: `views.parameter_is_both_text_and_number`. It is the part of `parameter_takes_type_of_later_use` that [2180](2180-a-parameters-first-use-settles-its-type.md) had not tried.

**How it showed.** `SELECT $1 || 'x' WHERE $1::numeric > 1` gave `5.50x` for `'05.50'`. `WHERE t LIKE $1 OR id = $1::int` could not be described.

**Cause.** The binder comes to `WHERE` before the select list, and some uses as a text gave the parameter no type. So a later use settled it.

**Fix.** The trial of 2180 hides the types that `WHERE` gives from the select list, and notes those of a `CASE`'s results and an array's items. It also runs when a statement is described, with a value that stands in.
If one use wants a text and another does not, the real binding begins with the first one's type. A text is settled only if each other type comes from a cast, as PostgreSQL requires. Nothing is refused for it.

**Test.** The case's name in `sql/tests/it/plans.rs`. Statements with two uses were run with and without a description, and their rows and parameter types were compared with PostgreSQL 15's.
Of 7,284 results that it gives, 1,162 differed before and 314 do now. None that was right became wrong or an error, and none of 6,343 that PostgreSQL refuses changed.

**Cost.** A statement that repeats a parameter without a type is now also bound twice if it has `||`, `concat` or `format`, and when it is described. A driver may be told another type for such a parameter than before, which is then PostgreSQL's.

## What stands

[2420](2420-indirect-first-uses-of-a-parameter.md) has since fixed most of the last three of these.

- The repeated key of 2180.
- A first use that gives no type here: before `ANY (ARRAY[..])`, in a `UNION`, as the default of `lag`, or as the item of `array_append`. Each needs a rule of its own, and there was no time for those.
- A value that the trial's white space makes invalid, such as a `uuid`. The trial then fails, and the types are inferred as before.
- A parameter that is stored in a text column as it is keeps its spelling, although `WHERE` has made it a number. And a later `||` with a `jsonb` reads a text as `jsonb`.

## An independent review of this fix

It ran 8,046 statements over 16 column types, with and without a description: upserts and updates with a repeated parameter, `$1 IS NULL OR x = $1`, `LIKE '%' || $1 || '%'`, `LIMIT` and others.
PostgreSQL 15 answers 5,550 of them. None that had its answer before 2180 became wrong or was refused.

The change of the case `views.parameter_takes_type_of_later_use` is justified. Its statement with `||` moved unchanged to a case that must pass, and its statement with `IN` now gives PostgreSQL's answer.
No case had that statement any more, so `views.parameter_forgets_an_indirect_first_use` now has it.

## The review of 2180 and 2181

| Case | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| `views.listed_array_mixes_kinds_of_text` | `'a ' = ANY (ARRAY[a_varchar, a_char])` matched `'a'`. | 2180 gave the items their common type only if that is `char(n)` or `name`. | They also become `text` or `varchar`. |
| The test `listed_parameter_is_not_described` | `SELECT $1 IN (5, 6), upper($1)` could no longer be described. | Since [2002](2002-using-null-and-the-types-of-a-list.md) the list makes the parameter a number. | The second attempt leaves it a text. |

The tests have those names, in `sql/tests/slt/kinds_of_text.slt` and `sql/tests/it/plans.rs`. The fixes cost nothing.
PostgreSQL refuses the second statement. With `LIKE` or a `CASE` of texts before the list, Freshet now refuses to describe it too, as it always did before `id = $1`.

**What held.** The trial changed no setting through `set_config`, and ran no recursion. It has a budget of its own, and is interrupted as the real binding is. With 300 uses of a value of 500 kB, the peak memory grew from 389 to 567 MB.
Of 15 statements with long names, one that PostgreSQL accepts is newly refused. It reads a `WITH` query by the whole name of a table, and another part of it has a `WITH` query that begins alike. That is the refusal of 2181, whose names count for the whole statement.
