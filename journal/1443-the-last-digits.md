# 1443: The last digits of roots, logarithms and printed floats

**How it showed.** A comparison with PostgreSQL by hand. `sqrt(2.0)` was `1.4142135623731`, `exp(40.0)` was off by 15, and `ln(1.00000000000000001)` was 0. `to_char` printed digits that a float does not have, and `to_timestamp(1.0000005)` was a microsecond late.
`'abc'::"char"` was not cut, `N'a '` was a `text`, and a path found nothing under the earlier values of a repeated `json` key.

**Cause.** These functions of a `numeric` were computed as floats, and cut to 15 digits. The fuzzer allows such results an error of 1e-12, and had no floats or documents of those kinds.

**Fix.** They are computed with 400 binary places, and rounded once to 18 decimal places. The others follow PostgreSQL's rules.

**Tests.** The last records of `sql/tests/slt/consistency.slt`.

**Cost.** A root of a `numeric` takes about 3 µs and a logarithm 13 µs, where a quotient takes 0.2 µs. The functions of a `double precision` are as fast as before, and an integer is converted to that type.
