# 2341: The fuzzer misjudged a parameter before `BETWEEN`

**How it showed.** `freshet-fuzz sessions` reported the seeds 213153 and 224184. For `$1 BETWEEN (-3)::float4 AND (-32768)::int2` with `46341` we answer false, and the fuzzer expected an error: the value is out of range for a `smallint`.

**Cause.** Our answer is right. The fuzzer gave us a parameter and PostgreSQL a quoted literal, which usually comes to the same. But `BETWEEN` makes two comparisons. A literal takes a type for each, here `real` and then `smallint`, while a parameter keeps the type of its first use. PostgreSQL 15 shows both:

```text
SELECT '46341' BETWEEN (-3)::float4 AND (-32768)::int2;          -- 22003
PREPARE a AS SELECT $1 BETWEEN (-3)::float4 AND (-32768)::int2;  -- $1 is a real
EXECUTE a('46341');                                              -- false
```

**Fix.** Where a parameter without a type stands before `BETWEEN`, the fuzzer gives PostgreSQL the parameter too. No call is skipped, and values, types and errors are compared as before.

**Test.** `a_parameter_before_between_keeps_the_type_of_the_first_bound` runs the two seeds.

**Cost.** None.

**Review.** An independent review found that the old comparison was wrong and that the new one is as strict. It changes only what PostgreSQL is asked, which is now the statement that Freshet gets, and the rules for comparing the answers are untouched. The test passes, and the seeds 210000 to 229999 have no finding.
