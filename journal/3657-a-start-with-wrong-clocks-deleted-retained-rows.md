# 3657: A start with wrong clocks deleted retained rows

It was a known issue, and a review repeated it with all clocks 30 days ahead.

**Cause.** A leader that had not watched its predecessor took the clocks' time, and the gap aged every row.

**Fix.** That gap is now a leap, which no retention or history counts. So is one that a gateway vouches for, since the gateway may have its time from a leader that died before it sealed the leap.
Of over 16 leaps the shortest is dropped, where it was the oldest, so that restarts do not push a long one out.

**Cost.** Rows stay in the store for longer, by the downtime.

**An expiry can't have the same.** It promises that a row goes in the first epoch whose `now()` is past the row's own time. A cluster that was down for 30 days and one whose clocks are all 30 days ahead have the same store and hear the same clocks,
so they must act alike. The first must give the right `now()` and delete the row, and therefore the second does too. Hiding the row in place of deleting it gains nothing, since `now()` never goes back. A backup from before the start has the rows.

**Tests.** `a_start_with_wrong_clocks_ages_no_row` and `many_restarts_do_not_make_a_long_leap_count`. Two older tests asserted that such a gap is no leap, and now assert its length.
