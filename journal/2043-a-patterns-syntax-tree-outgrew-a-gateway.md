# 2043: A pattern's syntax tree outgrew a gateway

Case: `security.spelled_out_cases_outgrow_gateway`, found by an attack on [1723](1723-cases-and-a-last-quantifier.md).

**How it showed.** Four tokens repeated `'x' ~* repeat('k', 250000)`, and a gateway of 256 MiB took 1,133 MiB. With `~` and 64,000 times `[ab]` it took 2,744 MiB, and with 250,000 wildcards in a `LIKE` 612 MiB.

**Cause.** A class takes about a kilobyte in the syntax tree, and since 1723 each letter becomes a class if case is ignored. The parser has no interruption point, so the tree was charged only once it was complete.

**Fix.** The tree's size is estimated from the expression, and announced before each parse. Splitting a `LIKE` pattern at its wildcards has interruption points.

**Test.** The case's name, in `scalar/src/builtins/patterns.rs`.

**Cost.** The estimate can be about twice the truth, so a huge pattern is refused for memory somewhat sooner.
If case is ignored, a gateway of 256 MiB now refuses an alternation of 64 kB in a `SELECT` and one of 48 kB in a live query, and a worker of 64 MiB stops a view for one of 120 kB. Each had just fitted before.
