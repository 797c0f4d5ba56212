# 1446: A `numeric` still has 18 places

**How it shows.** `1e-19` is stored in a plain `numeric` as 0, and `1e-10 * 1e-10` is 0 (`numeric_has_18_places`). `1.50` in such a column is printed as `1.5`, and `coalesce(price, 0)` as `0.00`.

**Cause.** A `numeric` is a 128-bit integer, and its scale belongs to its type. In PostgreSQL each value has its own scale and as many digits as it needs.

**What failed.** We built two fixes, and undid both, since each broke queries that are right today.

| Attempt | What it broke |
| --- | --- |
| A product or quotient that is rounded to 0 is an error, as for a float. | `round(sum(weight * power(0.5, age)), 6)` failed at an age of about 60, so an ordinary decaying score would put its view in error. `round((1 / 3.0 * 3 - 1) * 0.1, 6)` failed too. |
| 28 places in place of 18. | Only ten digits remain before the point. The average of times in milliseconds overflowed, and three records of the existing tests failed. |

**What was not tried.** Refusing to store such a value would refuse whole batches of producers that work, for the noise of a float, and stop tables that follow PostgreSQL. Products would stay as they are.
The real fix is a type of variable length, with a scale in each value. It needs its own keys, sums that can be retracted, casts and functions, and a place in every format. About 45 files know the present representation.

**Other differences that remain.** These are in [the list of differences](../docs/reference/sql-differences.md), and no fix was tried.
A top-level `[]` sorts with the other arrays, since a `jsonb` has the same bytes alone as within another. A `name` is not cut, since a table's name may be longer than 63 bytes and tools must find it.
A `char(n)` reaches clients without its padding, and the time zones have the standard edition's history before 1970.
