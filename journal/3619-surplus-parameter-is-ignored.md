# 3619: A surplus parameter was ignored

**Found by.** The review of libraries, with the case `surplus_parameter_is_ignored`.

**How it showed.** `UPDATE bills SET owed = $1` with two values updated every row.

**Cause.** Nothing counted the values.

**Fix.** A statement knows its highest `$n`. `Bind` needs exactly so many values, or as many as were declared, and otherwise gives 08P01. `params` over HTTP and those of a live query get 400.

**Cost.** None.

**Tests.** `surplus_parameter_is_ignored`.
