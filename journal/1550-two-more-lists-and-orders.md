# 1550: `DISTINCT ON` before a parenthesis, and subqueries in a list

Case: `views.order_after_parentheses_picks_no_row`.

**How it showed.** A comparison with PostgreSQL around [1445](1445-orders-and-lists-that-differed.md). `(SELECT DISTINCT ON (g) ..) ORDER BY g, id DESC` kept each group's lowest `id`, and `r IN (0.1, (SELECT 3.0))` missed the `real` 0.1.

**Cause.** The clauses on both sides of a parenthesis were merged only for a limit or an offset. And only items without any column counted as a list's constants, where PostgreSQL counts all that read nothing of the query's own rows.

**Fix.** Both follow PostgreSQL.

**Test.** The records under the case's name in `sql/tests/slt/consistency.slt`.

**Cost.** Such an `ORDER BY` must now begin with the expressions of `DISTINCT ON`, as in PostgreSQL.
