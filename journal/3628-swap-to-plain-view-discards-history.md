# 3628: A swap to a plain view discarded a history

**Found by.** The review of the fixes to statements, with the case `swap_to_plain_view_discards_history`.

**How it showed.** A name had its history from a view behind it. A swap gave it to a plain view over the table, and its count went from 3 to 0.

**Cause.** A history counted as given up if all its materialized heirs said so, which holds when there are none.

**Fix.** It is not given up if the new bearer reads the table through plain views alone.

**Cost.** None.

**Tests.** `swap_to_plain_view_discards_history`.
