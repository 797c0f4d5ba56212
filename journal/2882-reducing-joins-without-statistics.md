# 2882: Reducing a network of joins without statistics

## Problem
In `lineitem JOIN orders JOIN customer JOIN nation JOIN region WHERE r_name = ..`, without declared keys, four joins store every line before the filter drops four fifths. Plans depend only on the SQL, so nothing says which tables are small.

## Options
These are single runs of `engine_cost` over 1M events on a busy machine, with each plan written in SQL.

| plan | µs an event | MB |
| --- | --- | --- |
| as written | 2.85 | 50 |
| the reverse order | 0.95 | 18 |
| as written, with semi joins that reduce `nation` and `customer` | 1.64 | 39 |
| the same, and `orders` too | 0.92 | 29 |

## Decision
Semi joins. Without keys, another order may join two tables many-to-many before the join that its author put first to narrow them, which is quadratic. A semi join only drops rows, so a wrong guess costs one more copy of two tables. For the same reason an `EXISTS`
does not move above a join that drops rows: the reduction goes below it instead.

The guess is that a table is small if it has no time, and that its filter is selective if it has an equality with a constant. Views that differ in such constants still share their joins once there are many of them.

## Cost
A family whose members together want most rows gains nothing. Families of 4, 8 and 25 views, each for one of 25 nations, took 1.8, 2.0 and 1.8 µs and 48 MB before, and take 2.0, 2.3 and 2.4 µs and 90, 53 and 64 MB now (single runs).

## How measured selectivity should reach a CREATE
This is not built.

1. The gateway plans the statement once. The optimizer returns the questions that it would like answered: for each table in a network of joins, how many rows it has, how many pass its filter, and the most rows that one value of each join key has.
2. The gateway asks those as one query of a sample of vnodes, at the latest epoch, with a short time limit. It must do so before the statement takes its turn to change the catalog. An empty table or a late answer leaves today's guess.
3. It plans again with the answers as an argument, rounded to powers of four, so that views which are created at different times still get equal plans and share them.
4. Only the resulting plan is stored. Nothing plans a running view again, so its state stays valid. `DROP COLUMN`, which plans a view twice to compare, must give both the same answers.

The answers should replace `looks_small` and `is_pinned`, and could choose between the two plans of [2881](2881-as-of-by-the-outer-key.md). They should choose only among plans with the same worst case, since a standing query outlives its statistics.
