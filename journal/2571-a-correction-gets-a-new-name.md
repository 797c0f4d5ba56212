# 2571: A corrected function gets a new name

**Problem.** A stored view holds what the old function computed, and a retraction computes it again. If `to_char(100, 'FM999.')` loses its point, the old row is never retracted. The same goes for a text that used to be an error and is now a value, such as `'infinity'`.
Less plainly, it goes for whether a function *can fail*. Operators choose their layout by that: `sum(CASE WHEN b - a > x THEN 1 ELSE 0 END)` is kept as a count only if the test can't fail, and subtracting times now can.

**Options.**
- *Rebuild such views in the import.* A view over a retention would lose rows.
- *Have the import rename the old calls.* The live code would keep the plain names. But the planner orders columns and finds shared nodes by hashes of expressions, so a renamed call could change a graph at its next replan.
- *Leave the old name its meaning, and give the correction a new one.* Stored plans and graphs are copied as they are. This was chosen. Typing picks `NAME v2` wherever it exists, and plans and errors print the plain name.

**Price.** An imported view keeps the old results until it is created again, and shares no node that has such a call with a new view. The parser of times has a switch for the released syntax.
Since a difference of times can now fail, 53 of Courier's 1,200 views have a longer plan. In the two that we read, the joins and aggregates are shared as before, and a union without rows carries the errors. The effect on CPU time was not measured.

**A wrong guess.** `8:30 PM-08` looked like an evening with an offset. The fuzzer showed that PostgreSQL reads `PM-08` as the name of a zone, as we always had. So `PM` must be followed by a space or by nothing.

`LIKE` needed no new name. Its results and its limit on size are the same, and only the matching of patterns with over 16 `%` is new.
