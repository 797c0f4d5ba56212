# 4252: A number that format 2 had folded was not noticed

**Found by** the fix of [3376](3376-two-kinds-of-outdated-view-were-not-named.md), which compared only texts and times.

**How it showed.** After an upgrade, `id + length(to_char(100, 'FM999.'))` was 5 in a view and 4 in its query. A view with `WHERE to_char(100, 'FM999.') = '100'` stayed empty.

**Cause.** Neither the call nor its text was left in the plan.

**Fix.** While the import plans a view's query anew, each constant is also computed with the original functions. If one differs, and the stored plan is not today's, the view is outdated.
Comparing the plans' numbers was rejected. It would miss a condition that was folded away, and name views for any number that the planner now chooses otherwise.

**Cost.** Computing a constant reads one thread-local flag.

**Tests.** `only_views_that_an_earlier_release_may_have_got_wrong_are_outdated`, and the case `imported_folded_number_stays_wrong`.
