# 3607: Two transactions that wrote one row both committed

**Found by.** The review of applications, with the case `two_updates_of_one_row_both_commit`.

**How it showed.** Two `REPEATABLE READ` transactions each took a row with `SET slots = slots`, and a truck was booked twice.

**Cause.** The coordinator found the conflict, and the gateway overruled it because the row was unchanged.

**Fix.** After a conflict, a transaction with a snapshot also asks the coordinator for the last rival write of its keys. The coordinator keeps the keys of statements apart from those of producers, so that no flood crowds them out, and a statement lists up to 16,384 keys.

Believing every conflict was rejected. Each batch of over 256 rows would then fail all transactions on its table.

**Cost.** A new request in the protocol, and up to 262,144 more keys in the leader's memory. Where a statement's keys are unknown, the commit fails needlessly, as the manual lists. A producer's large batch that writes a row back to what it was is still no conflict.

**Tests.** `two_updates_of_one_row_both_commit`, beside large batches of other rows.
