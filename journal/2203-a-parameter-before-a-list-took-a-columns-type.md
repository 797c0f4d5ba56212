# 2203: A parameter before a list took a column's type

Case: `views.parameter_before_list_takes_type_of_column`.

**How it showed.** `$1 IN (date '2020-01-01', date '2020-01-02', t)` was false for `'2020-01-01 10:00'` if `t` was a `timestamp` column. In PostgreSQL it is true.

**Cause.** The parameter took the common type of all items. PostgreSQL compares the constants first if there are several, and so gives it their type.

**Fix.** So do we, unless that type is an integer and the type of all items holds each of its values. There the wider type gives the same answers, and also takes values that work today and that PostgreSQL refuses.

Quoted constants have no say in that type. [A review](2440-a-review-of-four-small-changes.md) found that a `'NaN'` among them had made it fall back to the columns.

**Test.** That of the case's name, in `sql/tests/it/plans.rs`.

**Cost.** A fraction is refused before a list of several integers and a `real` column, as it is in PostgreSQL.
