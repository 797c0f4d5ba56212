# 0547: A group shows one of its own values

**How it showed.** GROUP BY, DISTINCT, UNION and `mode` turned `1 year` into `360 days`, so dates that were computed from it were wrong (`interval_key_loses_months`, `interval_changed_by_grouping`). A `jsonb` key lost the trailing zeros of its numbers.

**Cause.** Equal values have one key, and the key was decoded as the value.

**Fix.** Rows are still grouped by the key, but a group shows the least of its values, by a hidden `min`. That does not depend on the order of arrival. `mode` keeps the values as they are, and counts equal ones together.

**Test.** The records under these names in `sql/tests/slt/consistency.slt`, whose answers are PostgreSQL's.

**Cost.** A group by an interval, a `jsonb` or an array of those or of floats keeps its value twice.

A correlated subquery saw `-0` as `0` for the same reason. An outer float that it does more with than compare is now passed in as it is spelled.
