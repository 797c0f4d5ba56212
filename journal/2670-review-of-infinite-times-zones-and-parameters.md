# 2670: A review of infinite times, zones and parameters

An independent review of [2570](2570-infinite-times-are-two-midnights.md) to [2573](2573-one-type-for-a-parameter-or-a-refusal.md).

## Imported plans and infinite times

**Problem.** We made 21 views with the first release, imported the store, wrote infinite times and compared with PostgreSQL. Four views were wrong without an error.
A join with a clock table of two rows lost the fact at `-infinity`. `WHERE b - a > ..` and `sum(CASE WHEN b - a > ..)` dropped the row, since their operators expect no failure there.
`at::time IS NULL` had been folded to false for a `NOT NULL` column. A fifth view failed in `date_part`. The failure that the author had feared, for a row that `WHERE` excludes, did not occur in seven tries.

**Options.**
- *Rewrite the plans in the import.* The graph would change, and a view over a retention would lose rows.
- *Refuse infinite times in every imported table that a view reads.* Most views are right as they are, so that refuses too much.
- *Refuse them only in the tables under such plans*, as the first release did, until the view is dropped or replaced. This was chosen. The error names the view.

With it, the same run showed no difference. Once each view that an error named had been replaced, the row was taken.
The price is that all time columns of such a table refuse, whichever the view reads.

## What a subtraction that can fail costs Courier

`engine_cost`, seed 7, 1,200 views, 480,000 events on two members, both builds side by side on a busy machine. Both give the same digest.

| | operators | rows into them | state | events a CPU-second, three runs |
| --- | --- | --- | --- | --- |
| first release | 5,347 | 52.17 million | 619 MB | 12,651, 12,669, 12,947 |
| now | 5,355 | 52.32 million | 620 MB | 11,446, 13,492, 12,616 |

The 53 longer plans are those of `order_facts` and its readers, which gain a union with a branch that has no rows. The counts are exact, and differ by 0.3% or less. The times can't resolve that, and the machine has no counter of instructions.
The plans stay, because that branch is what puts those readers in error when `order_facts` is.

## Zones

- Zoned views held through moves between pools, stops and `RESUME`, a replaced source, a backup and a restore. Three views of one text in three zones kept apart, and so did three live queries.
  Ten windows and groupings follow both of Oslo's changes, with and without a watermark.
- `generate_series` by days now works in every zone. Its operator is stored and can't gain a field, so the series is an array that is unnested, of at most 100,000 values.
  Stepping through local times would have needed no new function, but PostgreSQL adds each step to the value before it, so a skipped hour shifts all later ones.
- `age` in a repeated hour is `-00:40:00` here and `-1 mons +30 days 23:20:00` in PostgreSQL. Both are the difference of the local times, and PostgreSQL's borrows a month. It is listed among the differences.
- The zone that the fuzzer had dropped repeats an hour that spans the New Year. We read 23:55 on 31 December by that year's rules alone, and so miss the change on 1 January. Moved to 15 January, the same rule agrees with PostgreSQL.
  Mending it would change a released function for a made-up zone, so it is listed among the differences. The fuzzer now has a zone that falls back across the start of 2 January.

## Parameters

We compared some 275 statements in the forms that applications write with PostgreSQL, with and without a description, and most of them also over HTTP and as live queries. `$1 IS NULL OR c = $1` held, and so did one parameter for a date and a timestamp.
But `at >= $1 AND at < $1 + interval '1 day'` and `id = ANY ($1) OR cardinality($1) = 0` were refused with 42P08, because their second use can't be bound by itself. Such a use can't be PostgreSQL's first either,
so the trial is now repeated with an earlier use's type for it. Of 610 random statements, the 17 that were refused all had `GROUP BY` or `DISTINCT ON`.

The fuzzer found an older wrong answer. A number in `params` was compared with a quoted number as a text, so `$1 < '9.25'` held for 10.5.

## The fuzzer

On new seeds, `times`, `queries`, `idioms`, `dashboards`, `truncations` and `stops` compared 42,039 standing queries with no finding. With the new zone, `times` reported one instant whose offset of 23 hours it could not read back. Once it could, that seed and the others gave 3,823 queries with no finding.
`expressions` and `sessions` each stopped at ten findings.
Three were that parameter. The others were listed differences, or of their kind: a NULL beside a constant that fails, an unknown zone beside an infinite time, a number beyond our limits, and a `BETWEEN` that NaN decides before its other bound fails.
