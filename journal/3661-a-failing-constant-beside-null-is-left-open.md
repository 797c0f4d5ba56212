# 3661: SQL leaves a failing constant beside a NULL open

`power(-2.5, 7.55) < NULL::numeric` is NULL here and an error in PostgreSQL. That was both a known issue and a listed difference, and [2202](2202-a-null-failed-beside-a-constant.md) has three failed attempts to match it.

It is now only a difference. By SQL-92, 3.3.4.4, an inessential part of an expression need not be evaluated. PostgreSQL's manual says under "Expression Evaluation Rules" that the order of evaluation is not defined, and that a part which the result does not need might not be evaluated.
PostgreSQL itself gives NULL for the same comparison if the -2.5 comes from a column.
