# 3602: A policy's subquery did not see the transaction's own writes

**Found by.** The reviews of applications and of backlogs, with the cases `policy_misses_own_membership` and `policy_keeps_deleted_membership`.

**How it showed.** A transaction that had deleted its membership could still delete that tenant's rows. One that had added it got `UPDATE 0`.

**Cause.** `read_members` ran the subqueries without overlays.

**Fix.** A query's overlays include those of its policies' tables. They are not narrowed to the keys that the query itself looks up. The commit compares rows without regard to policies, so it needs no members.

**Cost.** None.

**Tests.** `policy_keeps_deleted_membership`, and `interleaved_transactions_go_as_in_postgresql`.
