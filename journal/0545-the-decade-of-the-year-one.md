# 0545: The decade of the year 1

**How it showed.** `WHERE date_trunc('decade', ts) < ..` left out a row of the year 1 without an error (`filter_swallows_error`).

**Cause.** Whether `date_trunc` can fail was judged by trying it on an ordinary timestamp. A filter ignores the errors of a call that counts as unable to fail.

**Fix.** It is tried on the earliest timestamp, which is the only end that truncation can pass.

**Test.** `filter_swallows_error_no_more`, in `dataflow`.

**Cost.** A condition on a decade is moved less freely by the planner.
