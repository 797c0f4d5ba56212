# 3968: A lone query is no longer told to try again

**Found by.** The case `lone_select_is_told_to_retry`, of [2302](2302-a-lone-query-is-told-to-retry.md).

**How it showed.** A query that could never fit got 429 on an idle gateway, every time.

**Cause.** It was as 2302 guessed. The statement's claim for its work waited for the memory of its own claim for the rows.

**Fix.** A statement's claims count together, so it gets 54000 once they pass the whole budget.

**Cost.** None.

**Test.** `lone_select_is_told_to_retry`, in `crates/limits`.
