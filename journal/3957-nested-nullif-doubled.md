# 3957: Nested `nullif` and chains of arrays doubled a plan

**Found by.** The independent test of the planner's fixes, with `nested_nullif_doubles`.

**How it showed.** Eighteen nested calls outside UTC took the gateway past 300 MiB.

**Cause.** The fix of 3655 wrote the call as a `CASE`, with two copies of its first argument.

**Fix.** It is a function of its own. Fifty forms were then nested four and eight deep, and their plans compared. `a || b || c` of arrays doubled too, and now does not.
The operand of `BETWEEN`, of a simple `CASE` and of a comparison of rows is still repeated. It doubles only if such a form is nested in that very operand, and the statement's budget refuses that in the end, with 54001.

**Cost.** Plans have two more functions.

**Test.** `nested_nullif_doubles`, forty deep.
