# 0676: A filter matches only its own value

**How it showed.** `filter.amount=1.005` gave the rows with 1.01, and `SUBSCRIBE .. WHERE name = NULL` gave those with the text `'null'`
(`filter_matches_other_values`).

**Cause.** The value was read as a value of the column, which rounds it. A bare word was taken as text.

**Fix.** A number with more decimal places than its column matches nothing. `= NULL` is a syntax error.

**Test.** `filter_matches_other_values`, in `gateway/tests/it/live.rs`.

**Cost.** None.
