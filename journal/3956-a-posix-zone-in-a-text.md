# 3956: A POSIX zone in a text was an hour off at the New Year

**Found by.** [3656](3656-a-posix-zone-missed-a-change-at-the-new-year.md), which refused such zones everywhere else.

**How it showed.** `'2023-12-31 23:55 AAA0BBB,J200/0,J1/0:30'::timestamptz` was read by a rule that is applied wrongly around the New Year.

**Cause.** The casts of stored views must keep their results, and they share their parser with all other input.

**Fix.** Input refuses such a zone. The released casts still take it, and a new plan puts a check around their argument. A cast under a new name would have made the import take every view with such a cast for outdated.

**Cost.** A new view copies each text once more before it casts that to a `timestamptz`. That was not measured.

**Test.** `posix_zone_that_changes_at_the_new_year_is_refused`.
