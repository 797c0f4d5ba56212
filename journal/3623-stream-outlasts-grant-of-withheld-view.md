# 3623: A stream outlasted the grant of a withheld view

**Found by.** The review of the fixes to statements, with the case `stream_outlasts_grant_of_withheld_view`.

**How it showed.** After a rename, a reader's `SELECT` got 403, and her open stream still got new rows.

**Cause.** Subscribers were checked again only if no right covered the name any more. Her `*` covered it, but does not reach a withheld view.

**Fix.** `may_lose` serves both renames and `REVOKE`, and also counts the loss of the right that spells out a withheld view's name.

**Cost.** None.

**Tests.** `stream_outlasts_grant_of_withheld_view`.
