# 3603: A wildcard reached a new view over a protected relation

**Found by.** The review of the manual's caveats, as F24.

**How it showed.** A token with the right `*` saw all rows of any new materialized view over a protected table, unless the view looked like that table's next version.

**Cause.** Only a guess by names and columns protected new views.

**Fix.** Such a view is marked as withheld when it is created, or when a replacement makes it read a protected relation that it did not. Only a right that spells its name out reaches it, until it gets a policy or `DISABLE ROW LEVEL SECURITY`. The mark is on the view, so it also holds for later tokens and through renames. A swap that would shut a name's readers out in this way is refused.

Giving such a view row security was rejected, since tokens that name it would see no rows and no error. The guess stays for next versions that read no protected relation.

**Cost.** `Definition::is_withheld` is stored. Imported views are not withheld.

**Tests.** `a_wildcard_does_not_reach_a_new_view_over_a_protected_relation`. Two tests in `row_security.rs` asserted that a total is open to a prefix, and now assert that it takes a `GRANT`.
