# 1445: Orders and lists that differed from PostgreSQL's

**How it showed.** About 330 statements that were written by hand, around what the fuzzer does not generate, were compared with PostgreSQL. Four kinds gave other rows.

| Case | What happened | Cause | Fix |
| --- | --- | --- | --- |
| `ties_lose_items_of_a_row` | `SELECT id, unnest(a) .. ORDER BY id FETCH FIRST 1 ROW WITH TIES` gave one item of three. `SELECT generate_series(9, 1, -1) LIMIT 1` gave 1. | The item's position is a hidden sort key, and counted for the peers. A series in the select list, one whose step is not constant and a bare `VALUES` list had no order. | Only the written keys decide on peers. Those rows have their order. |
| `list_is_compared_as_reals` | `r IN (n, 7)` and `r = ANY (ARRAY[0.1, 7])` were true for a `real` where `r = n` and `r = 0.1` are false. | The value and all items were converted to `real`. | Only the constants of an `IN` with several are. The comparison is in `double precision`. |
| `row_sorts_as_its_fields` | `ORDER BY (g, id) NULLS FIRST` put the rows first whose `g` is NULL, and took `g` for an output of that name. | The row was read as a list of sort keys. | Its fields are expressions, in which NULL is the greatest value. |
| `clauses_after_parentheses` | `(SELECT .. LIMIT 2) OFFSET 1` gave one row, where PostgreSQL gives two. | PostgreSQL merges the clauses on both sides of the parenthesis. | So do we, unless both sides have the same clause, which PostgreSQL refuses. |

**Tests.** The records under these names in `sql/tests/slt/consistency.slt`, whose answers are PostgreSQL's.

**Cost.** A one-off query sorts a series in its select list. A `real` that is compared with a list of other numbers is converted first.
