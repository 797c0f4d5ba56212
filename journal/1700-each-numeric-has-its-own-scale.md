# 1700: Each value of a plain `numeric` has its own scale

**How it showed.** `1e-19` was stored in a plain `numeric` as 0, and `1e-10 * 1e-10` was 0 (`numeric_has_18_places`). `1.50` in such a column was printed as `1.5`, `coalesce(price, 0)` as `0.00`, and every quotient had 18 places.

**Cause.** A `numeric` was a 128-bit integer whose scale belonged to its type. [1446](1446-a-numeric-still-has-18-places.md) has two smaller fixes that failed.

**Fix.** There are now two types behind the one name, and the binder chooses between them.

| Type | Used for | Held as |
| --- | --- | --- |
| `Numeric { precision, scale }` | Declared columns and constants, and their sums, products and roundings: whatever has one scale for all values in PostgreSQL too. | A 128-bit integer, as before. |
| `VarNumeric` | A plain `numeric`, quotients, averages, variances, roots, logarithms and powers, products of over 18 places, and a `CASE`, `UNION` or array of several scales. | Bytes that sort as the numbers do (`rows/src/numeric.rs`). |

- **Keys.** The zeros that are only printed come last in the bytes, so a key is a prefix of the value. Grouping, joining and showing a group's value then work as they do for `jsonb` and intervals. Indexes and live queries compare such keys too.
- **Sums.** A group keeps one exact sum and one count for each scale that occurs in it. So a retraction takes a value's places back with it, and a result has the greatest scale that is still there.
- **Scales.** A quotient, a root, a logarithm and a power get the scale that PostgreSQL 15 gives them, which depends on its digits in base 10,000.
- **Size.** A value has at most 16,384 digits before the point and 16,383 after it, and a text's exponent is at most 1,000. Long runs of zeros are padded, so that a value's text is never much larger than the bytes by which memory is budgeted. All arithmetic beyond 128 bits can be interrupted.

**Options that lost.** One type of variable length for every `numeric` would have been simpler, but sums of declared columns are the hottest loop of most views. One sum in a scale large enough for all values would make every group's state kilobytes long.

**Tests.** `crates/sql/tests/slt/numerics.slt` has the case, and compares every digit with PostgreSQL's while rows come and go. The fuzzer of expressions now compares each `numeric` as text, and has long operands. The fuzzer of queries has plain `numeric` columns and no tolerance for quotients.
It still takes `1.0` for `1` in a `VarNumeric`, since either may stand for a group. Two tests that expected 18 places now expect what PostgreSQL prints.

**What differs still.** A sum or product in a fixed scale that passes 38 digits is an error, as before. `99999999.99 ^ 2.5` ends in `.87` here, which is right, and in `.88` in PostgreSQL.

**Cost.** No more CPU time could be measured, on a busy machine. Events for each CPU second went from 7,900 to 8,400 on Courier (one run each), and stayed at 900,000 on Tidewater (two runs each). Courier's state for each event went from 875 to 940 bytes. Arithmetic on a plain `numeric` column was not measured, and is slower than before.
The stored formats of plans, rows and sums have changed. Quotients are printed with PostgreSQL's trailing zeros. [1710](1710-a-view-grouped-by-a-numeric-lost-its-key.md) is a review.

**Checks.** About 360,000 random expressions and 41,000 random standing queries were compared with PostgreSQL 15.18. They found no wrong value. One query differed, and there PostgreSQL's own answer changed with `ANALYZE`. Two expressions were NULL where PostgreSQL reports the error of a constant beside a NULL, and one had a parameter that was taken for an `integer`.
