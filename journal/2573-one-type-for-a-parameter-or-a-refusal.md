# 2573: One type for a parameter, or a refusal

**Problem.** The trial binding of [2180](2180-a-parameters-first-use-settles-its-type.md) needed a rule for each construct that gives a literal a type. Three rounds added such rules, and each left some out. When the trial failed, every use read the value for itself, in silence.

**Options.**
- *Bind with each candidate type, and refuse unless the plans are equal.* It needs no order of uses, but refuses `float_column > $1 AND int_column > $1`, which works today. It was not built.
- *Watch the one function that converts a quoted literal.* Every construct passes through it, so the rules for `CASE`, arrays, `UNION`, `lag`, the array functions and `jsonb` are deleted. It also hands back a clean value, so a mark no longer spoils a `uuid` or JSON. This was chosen.

**The refusal.** A key that `GROUP BY` or `DISTINCT ON` repeats needs equal constants. A second trial gives all uses one mark, which shows whether they agree. If they don't, the statement fails with 42P08. So does one for which neither trial can be bound, unless all uses have the same cast.

**Test.** Of 1,866 random statements with two uses that PostgreSQL 15 answers, with and without a description, 32 were wrong before and none is now. Seven that failed now work, and 46 that were right are refused. Two of the seven forms of statement had a repeated key.

**What failed on the way.** The second attempt at binding, which quotes all parameters, swallowed the refusal. A literal two levels deep, as in a comparison of rows, was not seen to be a text. Each gave wrong answers in that comparison.

**Left.** A statement that can't be bound with the settled type is still bound again with each use for itself. PostgreSQL refuses such statements, as far as we have seen.
