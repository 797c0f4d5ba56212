# 0542: Late rows keep their arrival time

**How it showed.** Setting or shortening a retention deleted all late rows at once, and lengthening one kept them far too long (`retention_drops_late_rows`, `new_retention_drops_late_rows`).

**Cause.** A late row was stored with the number of its period, in units of the retention at that time. Without a retention it had no date, and counted as the oldest.

**Fix.** Every late row is stored with the time at which it came, whether or not the table has a retention.

**Test.** `retention_drops_late_rows_only_at_their_age_whatever_it_was_before`, in `dataflow`.

**Cost.** About 9 bytes more for each late row, and a change of the stored format. Equal rows that came while there was no retention all take the time of the last.
