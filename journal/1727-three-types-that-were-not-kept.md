# 1727: Three types that were not kept

| Case | What happened | Cause | Fix |
| --- | --- | --- | --- |
| `views.parameter_between_takes_two_types` | `$1 BETWEEN a_real AND 12` refused 0.5. | The parameter was read before it had a type, and each bound then gave it one. | It is read again after the first bound. |
| `views.empty_array_takes_any_value` | `$1 < ANY('{}'::int[])` was false for a number that is out of range. | A constant array became a list of comparisons, and there were none. | An empty one is compared as an array. |
| `views.typeof_char_is_text` | `pg_typeof` said `text` for a `char(n)`, a `varchar`, a `name` and a bare constant. | It only looked at how a value is held. | It also asks what is declared. |

**Tests.** The first case's name in `sql/tests/it/plans.rs`, and the others' in `sql/tests/slt/kinds_of_text.slt`.

**Cost.** A statement with `pg_typeof` is planned twice, since casts between `text` and `varchar` are otherwise left out.
