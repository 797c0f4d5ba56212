# 4162: A stopped table's stale rows still enter its history

**Found by.** An independent test of [4159](4159-held-batches-entered-a-history-late.md), with the cases `renewed_row_expires_in_stopped_table` and `history_set_on_stopped_table`. Both were wrong before that fix too.

**How it shows.** An as-of join misses a row whose deadline a held batch had removed. Or it matches a row that a held batch had replaced before the table got its history.

**Cause (read).** Expiry and the first versions of a history act on the table's state, which lacks the held batches.

**Fix.** See [4400](4400-a-stopped-table-keeps-its-own-time.md).
