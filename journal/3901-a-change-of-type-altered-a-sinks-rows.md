# 3901: A change of type altered a sink's rows

## Found by
A review of [3535](3535-a-wider-column-stopped-a-sink.md). After `ALTER .. TYPE .. USING` with other values, the sink went on.

## Cause
A column with a new type was left out of the comparison with the checksum. And each value was hashed by itself, so rows could exchange values unnoticed, as with `USING NOT flag`.

## Fix
Such a column is cast back to the type in the receipt, and counts only where casting it forth again gives the stored value. Each hash is seeded with the row's key. A table that passes gets a new checksum, and so still counts as the sink's own.

A column that has become `text` must have the sink's own spelling. We first compared it with the old column's, and the case `key_widened_to_text_doubles_rows` had a key of a wider scale.

## Cost
Each row's key is hashed once more, which was not measured. A receipt now names the key and the written columns.

## Test
It is `sink_destinations::a_sink_notices_the_values_that_a_change_of_type_has_altered`.
