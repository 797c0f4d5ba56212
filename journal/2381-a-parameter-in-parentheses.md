# 2381: A parameter in parentheses took two types

Case: `views.parameter_in_parentheses_takes_two_types`. An independent review of [2321](2321-a-parameter-before-a-list-took-two-types.md) found it.

**How it showed.** The wrong answer of 2321 came back if the statement had `($1)` for `$1`.

**Cause.** The binder did not recognize a parameter within parentheses, so that was read as a quoted constant and never got a type.

**Fix.** The one function that recognizes a parameter looks through parentheses, as PostgreSQL does.

**Test.** `parameter_before_list_takes_two_types`, in `sql/tests/it/plans.rs`, now also tries one pair of parentheses and two.

**Cost.** None.

**Also found.** The review compared over 1,000 random lists with PostgreSQL 15. If a list has several constants, PostgreSQL gives the parameter their type, and we give it that of all items. So `$1 IN (date '2020-01-01', date '2020-01-02', t)` with a `timestamp` column keeps the parameter's time of day, which PostgreSQL drops. That is older than 2321, and [2203](2203-a-parameter-before-a-list-took-a-columns-type.md) fixes it. We also answer many lists of mixed types that PostgreSQL refuses.

**What held.** The answers that [2320](2320-a-repeated-column-hung-the-planner.md) remembers can't be stale: the table lives for one direction of one join, and the plan is borrowed, so unchanged, while it is read. 1,061 random queries with constant filters, all kinds of joins, aggregates, unions, subqueries and CTEs that are read twice gave PostgreSQL's rows.
