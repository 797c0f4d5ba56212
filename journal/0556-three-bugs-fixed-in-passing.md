# 0556: Three bugs that were fixed without a page

**How it showed.** `TRY_CAST(s AS int) IS NULL` found nothing in a NOT NULL column (`try_is_never_null`). `array_agg` of a huge number of equal rows aborted a gateway (`array_agg_aborts_gateway`). A grouped expression with a constant part was refused as an item of an array (`grouped_item_refused`).

**Cause.** The analysis of NULLs had no rule for TRY. The array was built without claiming its memory. An array's items were folded before they were matched with the groups.

**Fix.** TRY counts as able to be NULL. The aggregate claims the memory for a repeated value first. Items that read columns stay as they are written.

**Test.** `sql/tests/slt/own/try.slt`, `array_agg_aborts_gateway_no_more` in `freshet`, and `sql/tests/slt/consistency.slt`.

**Cost.** None.
