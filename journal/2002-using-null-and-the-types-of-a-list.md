# 2002: `USING`, a NULL beside an error, and the types of a list

[1700](1700-each-numeric-has-its-own-scale.md) and [1710](1710-a-view-grouped-by-a-numeric-lost-its-key.md) mention three differences from PostgreSQL that had no case. We compared about 350 statements around them with PostgreSQL 15, and found a fourth.

| Case in `views` | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| `using_shows_left_spelling` | An inner `JOIN .. USING` of a `numeric(10, 2)` and a plain `numeric` showed `1.00`, and PostgreSQL `1.000`. | We always took the left value. PostgreSQL takes the right one if only that needs no conversion, and counts the loss of a declared size as one. | So do we, wherever equal values can be spelled differently. |
| `null_hides_failing_constant` | `NULL * (1 / 0)` was NULL. | Constant folding replaced any strict call with a NULL argument. | It left the call if another argument computes a constant that fails. [That was undone](2202-a-null-failed-beside-a-constant.md), and the case stands. |
| `listed_parameter_takes_wrong_type` | The parameter of `1000 IN ($1, NULL::numeric)` was an `integer`, and that of `$1 IN (1, 2)` a `text`. | An item took the type of the value before `IN`, and that value took none. | An item takes the type that the value and the list's constants share, and the value takes that of the items. |
| `listed_constant_takes_wrong_type` | `d IN ('2020-01-01 10:00', timestamp '2021-01-01')` was true for that day's date. | A quoted constant was read as the type that the whole list ended up in. | It is read as the type of the list's constants if there are several, and else as that of the value. |

**Tests.** Each of the other three has its case's name, in `numerics.slt`, `expressions.slt` and `sql/tests/it/plans.rs`.

**Cost.** None.

**What was left.** The binder judged by where a column comes from whether it has a declared precision, which was sometimes wrong. [2340](2340-which-numbers-have-a-declared-precision.md) fixes that.
