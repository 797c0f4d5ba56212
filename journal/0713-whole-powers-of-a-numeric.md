# 0713: A whole power of a numeric has all its digits

**How it showed.** `power(2::numeric, 62)` had 15 right digits (`digits_silently_lost`). The case also has literals such as `1e-300`, which are now read as floats.

**Cause.** Every power was computed as a float.

**Fix.** With a whole exponent, it is computed by squaring with 100 decimal places, and then rounded.

**Test.** The records marked `digits_silently_lost` in `crates/sql/tests/slt/corners.slt`.

**Cost.** Such a power allocates large integers, and so is slower. That was not measured.
