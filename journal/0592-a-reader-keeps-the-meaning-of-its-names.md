# 0592: A replacement does not change what a reader's names mean

**How it showed.** A replacement removed a column that a reader's subquery named. The outer query had a column of that name too, so the reader still bound, and its rows changed without a word.

**Cause.** Readers are bound again from their SQL, and only an error refused the replacement.

**Fix.** A view's definition lists the names that reach into an outer query. A replacement that would add one to that list, or take one away, is refused.

**Test.** `a_replacement_does_not_change_which_query_a_name_in_a_reader_refers_to`.

**Cost.** The catalog's format changes. Such a reader must be changed first.
