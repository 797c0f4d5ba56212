# 3012: A review of cells, packing and erasure

No wrong answer was found. Most runs used a temporary build in which nearly every key became heavy, and which counted the moves of cells. In half of them, erasure began 8 s after the retention.

## What held

- **The fuzzer** ran 92 new seeds of `dashboards`, 76 of `retentions`, 100 of `truncations` and 47 of `stops` against PostgreSQL. Each kind moved cells over a hundred times.
  Seed 70220003 of `truncations` no longer panics. It has cancelled replans, whose fault in the in-process cluster had just been mended.
- **Real clusters** took random views, edits, deletes, changed foreign keys and added columns, over facts with fourteen types. Five runs had kills, joins, leaves, restores, forks, twins, resumptions and spilling among them. All 2,186 answers equalled PostgreSQL's.
- **Courier** ran twice with a retention of 25 s, once with the usual rule for heavy keys. All 1,200 views equalled DuckDB's, of which 484 did not cover the first rows. So did the 700 that were left after the oldest were dropped. A worker was killed before each check.

## What did not

- A kernel kept the rows that only dropped views covered ([3010](3010-facts-go-with-the-last-view-that-covers-them.md)).
- A resumed view kept its copy of the store for good if it read a column that the store had begun to keep only after rows expired. The planner asked for that column since the copy's first version, and now asks only since the copy has kept it.

## Open questions

- One campaign of `stops` from seed 81400000 had not ended after nine minutes. Two samples of its stack were in the general operators and in a restart, and it was not shrinking a finding. Seed 81400029 alone did not end in 75 s, and neither did it in a build from before this review.
- Once, just after a gateway's restart, the catalog gave no `covers` for a view that was a second old. That field comes from the last status.
- No run made sure that a fork with cells computed several epochs as one.
