# 3376: Two kinds of outdated view were not named

An independent test of upgrades found both: `imported_hop_over_union_is_not_named` and `imported_folded_constant_is_not_named`.

The import looked for the join of journal 3650 only through a list of operators, which lacked the union. It now looks through all operators and views. That also takes in views which were right.

A corrected function on constants leaves only its result in the plan. A view is now outdated if its query would get another text or time in the place of one that its plan has.

We rejected taking every view whose plan would differ today. The planner has changed for most, and their subscribers could not resume across the upgrade. A folded result that reaches the plan only as a number or a truth value is therefore still missed.

The test is `only_views_that_an_earlier_release_may_have_got_wrong_are_outdated`.
