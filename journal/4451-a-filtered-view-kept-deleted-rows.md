# 4451: A filtered view kept a sink's deleted rows

**Found by** a review of the sink to PostgreSQL, and confirmed by the case `filtered_view_keeps_deleted_row`.

**How it showed.** The destination was a PostgreSQL view with a `WHERE`. An update took a row out of that view, and its later deletion left it in the table behind. The sink was `running`.

**Cause.** A view without `CHECK OPTION` takes any row, but deletes only those that it shows.

**Fix.** After it has written to a view, a keyed sink counts how many of the written rows that shows. If one is hidden, it rolls back and waits, and goes on once the row has changed or the filter is gone. That also keeps it from overwriting a hidden row of the user's that stays hidden.

**What lost.** Refusing every view with a filter would stop the sinks whose rows all pass it.

**Cost and limits.** Each row that is written to a view is looked up once more. A row that the filter hides later, by the time or by the user's own update, is one that others have changed, and the sink does not look for those.

**Tests.** That case, and `filtered_view_keeps_deleted_null_key`.
