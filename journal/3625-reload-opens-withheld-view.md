# 3625: Reloading a table opened the withheld views over it

**Found by.** The review of the fixes to statements, with the case `reload_opens_withheld_view`.

**How it showed.** After `DISABLE ROW LEVEL SECURITY`, `TRUNCATE` and `ENABLE` in one request, a `*` read all rows through a view.

**Cause.** `TRUNCATE` makes the view again, and it was judged anew while its table was unprotected.

**Fix.** The successor of a withheld view stays withheld if the two have a source in common.

**Cost.** Replacing such a view no longer opens it, unless it gets other sources altogether.

**Tests.** `reload_opens_withheld_view`.
