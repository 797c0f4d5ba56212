# 3907: One key has one partition

## Found by
A review of [3532](3532-a-rewrite-deleted-respelled-keys.md). A sink of upserts that was created again with its key's columns in another order sent each old key's tombstone to one partition, and its new row to another. The tests below showed it, and the same for a key that goes from 1.5 to 1.50.

## Cause
A key's bytes choose its partition, but a reader goes by what they mean.

## Fix
A receipt now has the key's columns and types. The next sink writes the same columns in the same order. If their types or their format differ, and the topic has several partitions, it is refused. A partition is chosen by the key's plainest spelling.

## Cost and limits
A key of a type with spellings is encoded twice, which was not measured. A topic that a sink of format 3 has begun keeps its partitions, so its spellings may still have several. Its order of columns is known once an upgraded sink has committed to it.

## Tests
In `sink_destinations`: `a_key_with_its_columns_in_another_order_stays_in_its_partition` and `all_spellings_of_a_key_have_one_partition`.
