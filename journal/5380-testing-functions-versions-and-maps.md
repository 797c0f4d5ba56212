# 5380: Testing functions, versions and maps

**The problem.** The work of journals 5320 to 5323 had been tested only by its author.

## What was tried

All of it ran on real processes, once or a few times each.

| What | Compared with | Faults |
| --- | --- | --- |
| 13 views of the nearest and 10 spatial joins, with NULLs, ties, poles and the date line, for 445 rounds | PostGIS | Workers of three threads were killed, added and removed. |
| 11 such views over up to 1,000 fences, three of which were forked off, for 17 rounds | PostGIS | The same. |
| 22 joins with periods, also with late versions and clocks that run ahead | The same query, run once | A worker and the coordinator were killed. |
| 92 viewports and pages by distance, about half of them under a policy | The same query without its boxes | A worker was killed. |
| 923 random transactions, pipelines, batches and copies on a table with versions | A model | None. |
| Batches of 120,000 versions with deletes, a history and an expiry, and a Kafka topic with tombstones | A model | A pause, a kill and a restore, but none for Kafka. |
| About 130 statements with functions, and buffers and areas | PostGIS | None. |

The engine gave no wrong row. Two alarms were the harness's: it misread a page of one row, and it let PostGIS break a tie between two fences that were equally far.

## What was found

**A column could take a parameter's place.** A body is bound anew at each call, and a column comes before a parameter of its name. The numbers of columns hide only those that are added to a table.
So when a view was replaced by one with a column `wanted`, `WHERE k = wanted` changed its meaning, and the views that called the function were rebuilt with other rows. Renaming a column did the same, in both directions.

| Option | Why, or why not |
| --- | --- |
| Store the body with `$1` or `function.name` for each parameter | `$1` loses a column's name in a subquery, and a table may have the function's name. Neither helps when a column goes and the parameter takes its place. |
| **Refuse a request after which a bare name is found at another depth** | Views already have this rule for their subqueries. It stores nothing, and costs two bindings of each body in a request that does more than create. |

**A new overload changed what a policy let through**, since a policy is bound for each reader and has no number to go by. Such an overload is now refused.

**`GROUP BY f(x)` was refused if `f` read a table**, because each call became a subquery of its own. A call is now remembered as a subquery is.

## What was left

`&&` of geographies at a pole differed from PostGIS in 28 of 1,500 draws. PostGIS itself says that the pole at two longitudes does not overlap, so there is no answer to copy.
A parameter in `LIMIT`, and an aggregate in a body without `FROM`, get clear errors. The manual now lists these.
