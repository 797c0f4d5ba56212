# 3519: A NULL partition is NULL

## Found by
The case `libraries.null_partition_gets_the_default`. Rows under `__HIVE_DEFAULT_PARTITION__` got the column's default.

## Cause
The load left such a folder out, which meant NULL only while tables had no defaults.

## Fix
It sends the parameter `null.COLUMN`. No value of `default.COLUMN` was free to mean NULL.

## Cost
A named load with such a partition that an earlier release began is refused.

## Test
It is tested by `producers::null_partition_gets_the_default`.
