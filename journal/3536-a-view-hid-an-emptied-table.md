# 3536: A view hid an emptied table

## Found by
The case `handovers.view_hides_emptied_table`. A sink wrote through a view of PostgreSQL, whose table was truncated. That had 1 of 101 rows, and the sink was `running`.

## Cause
A table's identity had the files of its partitions, and a view has none.

## Fix
It also has the files of all that a view reads.

## Cost
A sink refuses a view that reads an unlogged table, even if it does not write to that one.

## Test
It is tested by `sink_destinations::view_hides_emptied_table`.
