# 3535: A wider column stopped a sink

## Found by
The case `handovers.wider_column_stops_sink`. A sink waited for good once a `numeric` had a larger scale.

## Cause
The table had new files, so it was compared with its checksum, which hashes the values' texts.

## Fix
A `numeric` is hashed without its trailing zeros. For other changes, such as from `real` to `float8`, the receipt has the columns' types. A retyped column must still hold every value, and is left out of the comparison.

## Cost
If such a column's texts have changed, the receipt no longer proves whose rows they are, so the table must be emptied before the next snapshot. A `USING` that changes its values does not stop the sink.

## Test
It is tested by `sink_destinations::wider_column_stops_sink`.
