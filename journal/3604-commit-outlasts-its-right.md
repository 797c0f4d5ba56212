# 3604: A new policy did not refuse an open transaction's commit

**Found by.** The review of leftovers, from journal 2680.

**How it showed.** A transaction wrote a row, a policy then hid that row from its token, and the `COMMIT` succeeded. The same held after a `REVOKE`.

**Cause.** Rights and policies were consulted only when a statement was bound.

**Fix.** `Catalog::note_redefinitions` counts any change of a table's policies or row security as an alteration. The coordinator then refuses each write that was checked against the old ones, on whichever gateway. A commit and a batch also check the right `ingest` again just before they are offered.

**Cost.** A change of policy fails the open transactions of administrators on that table too, with 40001.

**Tests.** `no_way_in_outlasts_its_right`.
