# 0540: A shifted timestamp can fail

**How it showed.** One row of the year 1 met `ts - interval '1 hour'` in one view. It put in error every view that shared the join, for good (`overflow_fails_other_views`, `overflow_in_join_condition`). If the join had been narrowed, it halted the whole pool (`narrowed_join_wedges_cluster`).

**Cause.** The multi-query optimizer counted such a shift as unable to fail, so that interval joins could be shared. It therefore moved the shift into filters that serve other views, and into the filter of a narrowed join, which has no node to keep errors under.

**Fix.** The exception is gone. An interval join is shared as a join on any other arithmetic is: it takes NULL where the shift fails, and each view checks its own rows. The filter of a narrowed join raises no errors. It passes the rows on which a reader's condition is true or fails, so a condition with a `+` now narrows a join too (`sharer_with_arithmetic`).

**Test.** `narrowed_join_wedges_cluster_no_more`, `overflow_fails_other_views_no_more` and `overflow_in_join_condition_fails_only_the_view_that_wants_the_row`, in `dataflow`.

**Cost.** A view with an interval join computes its shift once more for each of its rows. A condition with a shift is tested again after a shared join, which keeps the column for that. Joins with a shift and no key are shared only by views with the same filters.
