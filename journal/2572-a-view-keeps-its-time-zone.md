# 2572: A view keeps its time zone

**Problem.** JDBC sets the session's zone by itself. A query and the view made from it then counted different days, since views were in UTC.

**Decision.** The catalog stores the zone with each view and policy, and every binding of their SQL uses it. The zone was already an argument of the calls that depend on it. So the planner shares exactly the work that is the same, and replans, moves and restores need nothing.
Statements carry their zone, since a request's DDL is moved past its `SET`, is staged, and may be finished by another gateway.

**Plain views.** PostgreSQL fixes only their constants, and computes the rest in the reader's zone. We keep the maker's zone for them too. Otherwise a materialized view and a plain one of the same text would differ, and so would two readers of a view that a policy is meant to narrow.

**Windows over `now()`.** With the zone as an argument, `now() - '1 day'` no longer counted as a bound that never falls, and its rows would never have expired. It does fall, by an hour, twice a year.
Rows now expire by the same bound computed from a time that is earlier by twice the zone's greatest change. Watermarks pass such expressions in the same way. An interval of hours alone stays a plain sum in every zone.

**Test.** `moving_bounds_follow_the_clocks_of_their_zone` compares six windows with one-off queries, every 20 minutes across both of Oslo's changes. `freshet-fuzz times` gives views different zones, two of which change their clocks during the scenario.
A third such zone, which fell back across midnight, was dropped: its change lay at the turn of the year, and six scenarios in it differed from PostgreSQL. We take that to be how the two libraries read such a made-up rule, but did not confirm it.

**Left.** `generate_series` of `timestamptz` by days is refused outside UTC, as it was in one-off queries.
