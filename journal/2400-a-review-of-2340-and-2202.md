# 2400: A review of 2340 and 2202

An independent review ran about 900 statements on PostgreSQL 15, on a build from before these fixes, and on one with them.

**[2340](2340-which-numbers-have-a-declared-precision.md) held.** The statements replaced views whose columns gain or lose a declared precision, read the system catalog and the type modifiers of results, altered tables and views, grouped by merged columns of all four kinds of join, and nested eight kinds of expression 30 deep. None became wrong or slow. A view that reads a replaced one is bound again, and follows its new column.

**[2202](2202-a-null-failed-beside-a-constant.md) missed arrays.** `NULL::int + cardinality('x'::text::int[])` still failed. PostgreSQL gives NULL, since it does not fold a cast from a text to an array. Such a cast no longer counts beside a NULL. The test is `null_fails_beside_text_read_as_array`, in `expressions.slt`. The fix costs nothing.

**What is left** (`null_beside_failing_constant_differs`). The rule judges only the call that fails, and by its types.

- `NULL::numeric + extract(epoch FROM timestamptz '2020-01-01') / 0` fails, although PostgreSQL gives NULL, as we did before [2002](2002-using-null-and-the-types-of-a-list.md). We fold the `extract`, which PostgreSQL does not, and then see a constant division by zero.
- `NULL::timestamp < date_trunc('x', timestamp '2020-01-01')` and `NULL::text || repeat('a', 2000000000)` give NULL, as they always have, although PostgreSQL fails.

Each takes a constant that can never be computed. An exact rule must know of each call whether PostgreSQL folds it, and keep that through folding. So the whole rule was undone, as 2202 now describes.
