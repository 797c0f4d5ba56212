# 4153: An exploding join seemed to advance

**Found by.** `a_replacement_that_is_forked_off_during_its_backfill_is_not_swapped_in` ([3385](3385-a-refused-replacement-has-two-codes.md)).

**How it showed.** With a `max_lag` of 3 s, a replacement that crossed a table with itself three times was refused after 11 to 62 s, and with either of two codes.

**Cause (read).** A lane reported an advance if it had read or computed more, and no join was exploding at the moment of the sample. But an explosion takes many steps, and that flag is cleared whenever the join returns.
A sample between two calls, or one that met a later operator at work on the pairs, counted. Each such advance paid some of the standstill back.

**Fix.** No stage of a step counts while a join's explosion is unfinished. The record by which a lane tells all others that it has work left says so, since their operators get the pairs too. Reading new input still counts.

**Numbers.** Four runs on a very busy machine were refused after 12 to 19 s, all with `replacement_failed`. A leader stops nothing for its lag in its first 10 s.

**Cost.** A fork whose join makes over eight pairs of each row stands still for as long as one part of an epoch takes, as the manual says.

**Test.** That test demands `replacement_failed` again.
