# 0802: More places that respelled equal values

**How it showed.** `GROUP BY`, `DISTINCT` and `mode` showed `-0` as `0`, which `atan2` tells apart. `INTERSECT` gave `30 days` from its right side for the left side's `1 mon`.
Two copies of a top-N, or two `array_agg`s, could take their values from different rows that were equal but for their spelling.

**Cause.** [0547](0547-a-group-shows-one-of-its-values.md) left out floats, and took any row of a group. The ties of [0546](0546-copies-break-ties-alike.md) and [0551](0551-collecting-aggregates-in-step.md) were broken on values, and not on spellings.

**Fix.** A group of floats shows one of its own values too, and prefers `0`. `INTERSECT` and `EXCEPT` show a value of their left side. The last ties are broken on the values' texts.

**Tests.** The records over the table `spelled` in `sql/tests/slt/consistency.slt`.

**Cost.** A group by a float keeps its value twice, and a `DISTINCT` over floats is a general aggregate, which is slower. That was not measured.
