# 1106: A `char(n)` in `CASE` and in functions of arrays

**How it showed.** After [0800](0800-a-char-keeps-its-type.md), `array_position`, `array_remove` and `array_append` kept the trailing spaces of a value for a `char(n)[]`. A `CASE` of a `varchar` and a `char(n)` had the wrong one of those types.

**Cause.** Those functions are built from others, which the binder did not look into. And in PostgreSQL, `ELSE` has the first say in the type.

**Fix.** The binder follows PostgreSQL in both. A parameter that is declared as `bpchar` is still a `text` (`char_parameter_is_text`).

**Tests.** A record over the table `chars` in `sql/tests/slt/corners.slt`.

**Cost.** None.
