# 3503: A sink notices a replaced table

## Found by
The case `backlogs.sink_goes_on_in_recreated_table`. The new table had 1 of 101 rows, and the sink was `running`.

## Cause
The sink knew its table only by name.

## Fix
Each transaction, and an idle sink every 3 s, compares the table's OID and the files of its partitions with the receipt. New files may be a `TRUNCATE` or a harmless rewrite, so a keyed sink then compares the rows with its checksum. An appending sink goes by the OID alone, since owners prune such tables.

A restored dump has other OIDs. It is recognized because `freshet_sinks` has another identity too. A `regclass` column would prove no more, and adding it would need the owner of that table.

## Cost
A sink waits after a harmless rewrite if others have changed its rows. The manual has a statement that lets it go on. A plain `DELETE` by others is not noticed until then.

## Test
It is tested by `sink_destinations::sink_goes_on_in_recreated_table` and `a_sink_goes_on_in_a_restored_dump_of_its_database`.
