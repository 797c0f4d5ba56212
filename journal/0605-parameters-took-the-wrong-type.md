# 0605: Parameters took the wrong type

**How it showed.** Over HTTP, `greatest($1, $2)` of 10 and 9 was 9 (`number_parameter_is_text`). `substr('abc', $1)` with 2 was NULL, a parameter declared as text was read as an array, and one that was used twice had two types (`parameter_takes_wrong_type`).

**Cause.** JSON's numbers and booleans, and declared text, all became quoted literals, which take a type anew at each use. And `substr` was an alias of `substring`, which also takes a pattern.

**Fix.** A parameter has the type that it came with, or else that of its first use. Where that does not fit, it is read as a quoted literal as before: first in that one call or comparison, and then in the whole statement.
The Python client sends numbers as numbers, and `substr` takes only a position.

**Tests.** Those named after the cases, in the gateway's `sql.rs` and `postgres.rs`.

**Cost.** A statement with parameters that fails to bind is bound twice. `SELECT $1` with a JSON number now gives a number.
