# 4400: A stopped table keeps its own time

**Found by.** The cases of [4162](4162-a-stopped-tables-stale-rows-enter-its-history.md), and then `held_rows_expire_late` and `new_expiry_spares_held_row`, which were written from a reading of what else meets a stopped table's rows.

**How it showed.** An as-of join missed a row that a held batch had renewed, or one that had expired by `RESUME`. It matched a row that a held batch had replaced before the history began. A held row that was past its time came back if the expiry was ended before `RESUME`.

**Cause.** The table's rows stood still, while its time and its options went on.

**Fix.** For a stopped table with a history, `Work::held_since` now names in every epoch the one that sealed its next batch, and its rows expire by that time. The time leaps from batch to batch, so a row that came due in between leaves the history at its deadline.
The table runs again only once a checkpoint has an epoch after its last batch. That epoch brings it to the present while nothing reads it.
The history remembers when it began, and an older batch dates from then. So `SET (history)` needs no refusal, which would have missed a statement between the batch and the stop. A change of a stopped table's expiry is refused.

**A design that lost.** Expiry could go on, and a held write take back the later versions of its key. But a held delete of an expired row changes nothing, so the history would not hear of it.

**Cost.** `RESUME` of a table with a history can take one more checkpoint. A row that expires during a stop leaves the history at its deadline, and not a moment later with an epoch. A history's state has two more small records.

**What remains.** A change of the expiry can come after a batch and before the stop that holds it, where nothing can know to refuse it. The held batches then get the new rule. The case is `expiry_ends_just_before_stop`.
To be exact, the table would have to keep every rule since its oldest held batch, and index its rows again at each while it catches up. That was not built.
