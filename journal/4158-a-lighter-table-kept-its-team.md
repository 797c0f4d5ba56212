# 4158: A lighter table kept the team that a heavier one deserved

**Found by.** The known issues, under "Late results".

**Cause.** Once a pool had all the teams that it may have, none was merged unless it was almost idle. So the order of the `CREATE`s decided for good.

**Fix.** The lightest team is merged if a table without one is over twice as heavy, and would be split off in its place. Splits go by weight, so the two do not take turns.

**Cost.** One merge and one split, a minute later.

**Test.** `a_table_whose_views_come_last_takes_the_team_of_a_far_lighter_one`.
