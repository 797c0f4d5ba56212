# 3654: An unequal bound dropped a whole pane

The case `answers.unequal_bound_drops_whole_pane` found it.

A pane's start compares with a bound as its rows do only for the four inequalities, but the planner took any comparison. It now makes no panes for `=` and `<>`, so such a view keeps the rows of its window. The other callers of `as_across` were read, and left as they are.

The test is `unequal_bound_drops_no_whole_pane`.
