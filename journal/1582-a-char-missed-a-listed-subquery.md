# 1582: A `char(n)` missed a subquery in a list

Case: `views.char_misses_a_listed_subquery`.

**How it showed.** `c IN ('x', (SELECT 'ab '::text))` was false for the `char(4)` value `ab`, and is true in PostgreSQL.

**Cause.** [1550](1550-two-more-lists-and-orders.md) counted subqueries among a list's constants for a `real`, but [the rule for `char(n)`](1547-a-char-among-other-texts.md) still took them for columns.

**Fix.** Both rules have the same constants.

**Test.** The record under the case's name in `sql/tests/slt/consistency.slt`.

**Cost.** None.
