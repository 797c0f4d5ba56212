# 3627: Two renames of schemas discarded a history

**Found by.** The review of the fixes to statements, with the case `two_schema_renames_discard_history`.

**How it showed.** With each rename in its own request, the count under a name went from 3 to 0.

**Cause.** The names within a schema were forgotten when it went, so that nobody could follow a view by them.

**Fix.** A view's vacated name is kept with a NUL before it, which only the comparison of 3626 takes off. A map of its own would be plainer, but would change a stored type.

**Cost.** One entry in the catalog for each such name, until it is taken or its view is dropped.

**Tests.** `two_schema_renames_discard_history`.
