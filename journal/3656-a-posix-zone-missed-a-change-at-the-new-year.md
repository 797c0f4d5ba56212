# 3656: A POSIX zone missed a change at the New Year

The case `leftovers.posix_zone_misses_new_years_change` showed a time that was an hour off. The library of zones applies such a rule year by year.

Such a zone is now refused in settings, in a view's options, in `AT TIME ZONE` and in `date_trunc`, also if it comes from a column. The parser of zones still takes it, since stored views must retract what they computed.
For the same reason, the text of a `timestamptz` is read as before.

The test is `posix_zone_that_changes_at_the_new_year_is_refused`.
