# 3624: The grant of a withheld view could not be revoked

**Found by.** The review of the fixes to statements, with the case `grant_of_withheld_view_cannot_be_revoked`.

**How it showed.** `REVOKE` was refused because the token had a `*`.

**Cause.** The refusal took every pattern that covers the name for one that reaches the view.

**Fix.** No pattern counts for a withheld view.

**Cost.** None.

**Tests.** `stream_outlasts_grant_of_withheld_view`.
