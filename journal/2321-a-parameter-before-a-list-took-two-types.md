# 2321: A parameter before a list took two types

Case: `views.parameter_before_list_takes_two_types`. [2002](2002-using-null-and-the-types-of-a-list.md) caused it, and an independent review found it.

**How it showed.** `$1 IN (d, timestamp '2021-01-01', timestamp '2022-01-01')` was true if `d` was a date and `$1` was ten o'clock on that day. That took a parameter that came without a type.

**Cause.** Since 2002, a quoted constant before such a list takes the type of each item in turn, as in PostgreSQL. A parameter has only one type, but it was bound before the list had given it that, so it counted as a quoted constant.

**Fix.** The parameter is bound again after the list, as it is for `BETWEEN`.

**Test.** That of the case's name, in `sql/tests/it/plans.rs`.

**Cost.** None.
