# 2420: Indirect first uses of a parameter

Case: `views.parameter_forgets_an_indirect_first_use`. It is most of what [2360](2360-a-parameter-as-text-and-number.md) had not tried.

**How it showed.** After `$1 = ANY (ARRAY[5, 6])`, `$1::text` gave `05` for `'05'`, where PostgreSQL gives `5`. So it did after a `UNION`, `lag` or `array_append`, and a `uuid` kept its capitals.
`UPDATE t SET t = $1 WHERE id = $1` stored `05`. After a use as a text, `j || $1` merged two `jsonb`s where PostgreSQL joins two texts.

**Cause.** Those uses convert the value without telling the trial binding its type. The trial failed for a `uuid`, and did not run for a plain write.

**Fix.** Those uses note their type in the trial, and go on with a NULL of that type, as a `uuid` does. A text column stores the value in the type that an earlier use gave it. A later use beside a `jsonb` gets a text that is no literal.

**Test.** The case's name in `sql/tests/it/plans.rs`. Of the 5,550 results in the review of 2360, 1,125 differed from PostgreSQL's before and 425 do now. 342 of those involve a `char(n)`, whose padding the comparison mostly counted.
None that was right became wrong or an error, and no statement that PostgreSQL refuses lost or changed its answer.

**Cost.** An `INSERT` or `UPDATE` that repeats a parameter without a type is now bound twice.

## What stands

The case `views.parameter_takes_type_of_later_use` shows the first two of these. Its statement with `ANY` moved to the new case.

- The repeated key of [2180](2180-a-parameters-first-use-settles-its-type.md).
- A parameter that is an array, in `lag` or a `UNION`. The new rule leaves arrays out, since before `ANY` the items of nested arrays give the type. That form, `$1 = ANY (ARRAY[an_array])`, still compares whole arrays.
- A `uuid` in `coalesce`, where the trial still fails on its own white space.
- A text that is not JSON, in a later `||` with a `jsonb`. The trial reads it as `jsonb` and fails, and the statement is refused as before.
