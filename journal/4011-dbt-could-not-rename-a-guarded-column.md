# 4011: dbt could not rename a column that a policy or an index reads

**Found by** the case `libraries.dbt_cannot_rename_a_guarded_column`. The run was refused, because the old policy or index would have been invalid.

**Cause.** The adapter replaced the view before it changed those.

**Fix.** In the same transaction, it first drops the unwanted indexes. It then tries the replacement under a savepoint. If that is refused, it sets the policies to `false` until they get their new conditions. The first attempt did that in every run, which changed the catalog for an unchanged model.

**Cost.** A model with policies is planned once more.

**Test.** `deploys::dbt_threads_conflict_over_a_reader` renames a column under two policies and an index.
