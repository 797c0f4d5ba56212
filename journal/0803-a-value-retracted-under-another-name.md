# 0803: A value that was retracted under another name

**How it showed.** It was found by reading. A view's error could name a value that no longer failed (`error_shows_stale_value`), if a new plan spelled the expression otherwise and rows failed under both spellings.

**Cause.** The examples of another spelling were subtracted only while that spelling had no errors of its own.

**Fix.** An example must also be in the sum of all errors with its code.

**Test.** `error_shows_stale_value_under_no_two_spellings`, in `dataflow`.

**Cost.** None.
