# 0060: DataFusion's parser, and a binder of our own

**Problem.** A query that runs in PostgreSQL must give the same names, types and rows here, and each one that is refused
is a failure. The starting design had DataFusion parse, bind and optimize. But its binder has rules of its own: 64-bit
integer literals, its own coercions, unique names for all expressions.

**How we knew.** Before writing anything we gave DataFusion 56, in its PostgreSQL dialect, 36 valid queries over two small
tables. They were chosen to be awkward, so the counts show that there are gaps and not how often a user would meet one.

| outcome | queries | examples |
| --- | --- | --- |
| refused by the binder | 10 | `SELECT a, a`; `a + '1'`; `SELECT count FROM (SELECT count(*) ..) x`; `interval * a`; `FETCH FIRST`; `generate_series(1, t.a)` |
| bound, but no plan that runs | 9 | a correlated `ORDER BY .. LIMIT 1`, also under `LATERAL`; a count correlated by `<`; a subquery in `ON`, in `ORDER BY`, in an aggregate, or two levels deep |
| planned | 17 | (we did not check their types or answers) |

## Options
1. **Keep its binder, and work around it**: rewrite the syntax tree so that names are unique, hide every operator and
   literal in a stub function so that it infers no types, and type the logical plan again afterwards. What would be left
   for it to do is finding columns. Decorrelation would still be ours. We did not build this.
2. **Keep only its parser**, `sqlparser`, and bind the tree directly with `freshet-scalar`'s typing rules.

**Decision.** The second. It is about 3,500 lines for the binder, which we now maintain; in return nothing between the text
and the plan has an opinion that is not PostgreSQL's, and a gateway builds without DataFusion.

Columns are numbered variables until the last step, so that no rewrite renumbers anything. Computed columns are inlined
where they are used, and unordered lists are sorted: three spellings of one query give one plan, which sharing relies on.

## Cost
CPU time to parse a script and define its views, three runs on a machine that others kept overloaded:

| mix | views | ms |
| --- | --- | --- |
| standard | 1,202 | 211, 222, 230 |
| BI | 1,202 | 373, 356, 378 |
| families | 1,222 | 231, 219, 233 |
| families | 10,022 | 1,369, 1,411, 1,544 |

Each statement is parsed twice, and a plain view again for each reader. We had planned a cache and did not need one.

## What we got wrong
- We took the parser's PostgreSQL dialect for PostgreSQL's. It reserves `top`, `sample`, `open` and other dialects'
  words, reads `-2 ^ 2` as -4, and lacks `TRIM(BOTH FROM x)` and `FROM ONLY`. A pass over the tokens respells what it can;
  `docs/reference/sql.md` lists the rest.
- We trusted its recursion limit. It builds `1 + 1 + ..` in a loop, so a tree can be half as deep as it has tokens, and
  dropping or copying it recurses. A large stack alone coped with 400,000 terms, but took seconds to refuse them and would
  not have coped with a copy. The depth is now bounded from the tokens, before parsing.
