# 0543: A view's errors follow its plan

**How it showed.** Creating other views made a failing view leave its error and show NULLs, and dropping them left it in an error that never healed (`error_lost_by_new_plan`). An error could also go on naming a value that no longer failed (`error_shows_stale_value`).

**Cause.** The errors of a view's last filter and projection were kept with its sink. A sink survives every replan, although a replan can move an expression into or out of that last step, or spell it differently.

**Fix.** If the last step can fail, it leads to a node of its own, whose fingerprint includes it. A plan that changes the step builds that node and its errors anew.

**Test.** `error_lost_by_new_plan_no_more` and `error_shows_stale_value_no_more`, in `dataflow`.

**Cost.** Such a view has one more stateless operator, which EXPLAIN shows as a `Union` of one input.
