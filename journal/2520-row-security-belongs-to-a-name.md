# 2520: Row security belongs to a name

**Problem.** Policies belonged to a relation's id, and rights to its name. An unchanged `dbt run` (dbt-postgres 1.9.1) makes a `view` model again, and its `DROP .. CASCADE` takes a materialized view that reads it. The view came back without a policy, and a token for its name read all rows. A swap by renaming did the same to open streams, and so did dropping the last policy.

**Options.** None was measured, since the choice is about safety.

- *Keep the policies with the name too.* A redeployed view would go on showing each reader her rows. But the old condition may not bind to the new columns, or may mean something else on them. And `DROP; CREATE; CREATE POLICY`, which the manual taught, would fail on a duplicate.
- *Let rights die with the relation.* Every deployment would then need new tokens, and prefixes would still leak.
- *Keep one bit with the name, and the policies with the relation.* Chosen. A relation that takes the name shows no rows until it has a policy.

**What the bit alone missed.**

- A protected view that is renamed to `v__dbt_backup` would lose it, so a rename gives it to the new name as well.
- A plain view over a protected one is filtered by that one's policies. A materialized view of the same SQL is not. So the name of such a plain view is remembered, and protects a table or materialized view that takes it.
- The right `v*` reads `v__dbt_tmp` or `v_new` before the swap. We first meant to protect every name that extends a protected one, or everything that is computed from a protected relation. Both would empty totals such as `v_total`, which the manual lets everybody read. So only dbt's working names are protected, and longer names with the columns of one of the original's policies while some token has a matching prefix. (Asking for all its columns missed a version that renames one.) A next version under an unrelated name is a new view like any other, and needs its policy in the same request.
- `v__dbt_tmp` kept its bit, and so would have turned `v` on again after a `DISABLE`. That now clears the working names too.

**Cost.** After dbt has dropped a view, its readers see nothing until a hook makes the policy again. The catalog keeps each protected name until it is disabled.
