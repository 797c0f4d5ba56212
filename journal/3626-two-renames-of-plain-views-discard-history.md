# 3626: Two renames of plain views discarded a history

**Found by.** The review of the fixes to statements, with the case `two_renames_of_plain_views_discard_history`.

**How it showed.** With each rename in its own request, the count under a name went from 3 to 0.

**Cause.** The comparison of 3609 knew former names, which only materialized views have.

**Fix.** It also compares vacated names, for the tables that the new bearer reads.

**Cost.** None.

**Tests.** `two_renames_of_plain_views_discard_history`.
