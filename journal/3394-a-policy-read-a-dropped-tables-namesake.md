# 3394: A policy read a dropped table's namesake

**Found by.** An independent test of policies, as `policys_table_is_dropped_and_made_again` and `policys_column_is_dropped_and_added_again`.

**How it showed.** One request dropped a table that a policy read, and made another of that name. It was accepted, the policy read the empty table, and with `NOT IN` it passed the hidden rows. A column that was dropped and added again did the same.

**Cause.** Policies were only bound again at the end of the request, by their text.

**Fix.** Each drop of a table or a column notes the policies that bound before it and do not after it. The request fails with 2BP01 unless it then drops those, or gives them a condition again. Refusing at the drop itself would have refused requests that drop the policy or its table later, which work today.

**Tests.** The two cases.

**What an independent test of the first version found.** A policy that still bound was taken to mean the same. But a bare name can pass between a column and its table's whole row, by a drop or by `ADD COLUMN` (`whole_row_takes_dropped_columns_name`, `added_column_takes_policys_name`). The names that mean no column are now compared too.
A write between the drop and `ALTER POLICY` is refused, since the DDL so far is checked before each write. The hint and the manual say to rewrite the policy first, which `policys_table_is_replaced_and_refilled` does.
