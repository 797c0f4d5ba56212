# 2204: The fuzzer broke its own rule

**How it showed.** Of 154,065 queries from seed 93,011,000, two differed from PostgreSQL. With seed 93011444 only PostgreSQL failed with an integer out of range, and with 93015418 only Freshet did. `e426007a` does the same.

**Cause.** The test was wrong. Its generator may put an expression that can fail only where SQL says for which rows that is computed. One idiom cast the `max` of a `bigint` to `int`, and these queries had it under a join, in a row that has no match.

**Fix.** The idiom takes that `max` modulo 1,000. Both seeds then agree.

**Checked by somebody else.** PostgreSQL's outcome for the two statements as written does not depend on its method of joining, but it does change with equivalent forms. The first succeeds with a redundant `IS NOT NULL`, and the second fails as the mirrored `LEFT JOIN`.
No document promises either outcome. The guarded division that the idiom is there to test, both subqueries and the random draws are unchanged.

**Cost.** None.
