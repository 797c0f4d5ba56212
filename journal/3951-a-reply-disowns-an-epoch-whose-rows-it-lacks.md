# 3951: A reply disowns an epoch whose rows it does not have

**Found by.** An independent test of migrations, with `reply_names_later_epoch_than_its_rows`. [3706](3706-reply-names-later-epoch-than-its-rows.md) has the fix that was undone.

**How it showed.** A subscriber who went on from the reply to `INSERT ..; SELECT ..` lacked the rows that others had written before the commit.

**Cause.** The reply has one number, which must be an epoch with the request's writes. Its rows are the transaction's. If two requests overwrite one row in one epoch, both replies name that epoch, and each must show its own row. So no choice of rows can be right.

**Fix.** The query runs before the commit, as it did, and its error undoes the request. It then runs at the commit's epoch, with the same `now()`. If the rows are the same, nothing more is needed. If the query saw no write of its own under `READ COMMITTED`, the second rows are as good, and are sent.
Otherwise, and whenever the second run fails, the first rows are sent, after the log has recorded that the epoch is *disowned* for those relations. Whoever resumes them from it gets a snapshot. A reply whose `now()` is its transaction's disowns its epoch only for queries over `now()`.

| Option | Why it was not taken |
| --- | --- |
| A second number in the reply. | Programs that pass `epoch` on would still lose rows. |
| Every other public number stands for "between two epochs". | Sinks and checkers count on consecutive numbers. |
| Tell only the other gateways, as for row filters. | A restart of all nodes would forget it, and the subscriber would get her delta. |

**Cost.** Such a query of a view or a keyed table runs twice, and its reply waits for the commit's epoch, for up to 2 s. Disowning takes one more entry of the log, and gives other subscribers of that relation a needless snapshot if they resume from that very epoch. The ledger and the log have one more field and record.

**Tests.** `reply_names_later_epoch_than_its_rows` and the two tests after it, in `crates/serve/tests/it/cursors.rs`.
