# 0716: One call of a function takes neither gigabytes nor minutes

**How it showed.** `SELECT 'a' ~ repeat('\w', 400000)`, `regexp_match` with 200 groups and `jsonb::text` each took a gateway past 1,100 MiB (`expression_fills_memory`).
A path in `json`, and a pattern that ignores case, computed on for minutes after their time limit (`statement_outlives_limit`).

**Cause.** A statement is checked only at interruption points, and these calls had none. The `regex` crate applies its size limit only after it has parsed a pattern and spelled out its classes.

**Fix.** A pattern is refused before it is parsed if it has over 256 KiB, over 2,000 classes such as `\w`, or over 200 wide classes whose case is to be ignored. With over 64 groups its compiled size must be smaller in proportion.
Groups count as growth of the text. Printing `jsonb` and following a path have interruption points.

**Tests.** The records marked with the cases' names in `crates/sql/tests/slt/corners.slt`.

**Cost.** A pattern beyond those limits is refused. Nearly all of them were beyond the limit on the compiled size already, but a list of plain words of over 256 KiB was not.
