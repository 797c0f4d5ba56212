# 3500: A sink proves whose rows it deletes

## Found by
The case `connectors.stale_receipt_lets_sink_delete_rows`. A sink and its table were dropped, and the user made a table of that name. The next sink deleted its 100 rows.

## Cause
Any receipt under the table's name passed for proof that sinks had written all of the table.

## Fix
A receipt has the table's OID and a checksum of its rows: their number, and for each column the sum of the values' hashes. Each commit updates the checksum from the rows that it replaces and returns. `is_written_by_sinks` is the only rule: the table is empty, or it is the same table, began without others' rows, and matches the checksum in all its columns. The deleting transaction applies it to the rows that its `DELETE` returns.

The OID with a flag for "found empty", as the reviews suggested, was not taken. It would delete rows that the user adds later, or loads after a `TRUNCATE`, and notes in a column that the view lacks.

## Cost
A commit looks each updated row up once more, hashes its columns, and reads the catalog. A takeover reads the table before it deletes. Neither was measured. Receipts from format 3 prove nothing, so their tables must be emptied before the next snapshot. So must a table from which the user has only deleted rows.

## Test
It is tested by `sink_destinations::stale_receipt_lets_sink_delete_rows`.
