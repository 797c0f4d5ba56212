# 3564: `INCLUDE` let a foreign record erase a row

The case `included_column_lets_foreign_record_erase_row` found it. A heartbeat with no field for any column replaced a row with NULLs.

Such a record is refused, but the included columns were added to it before that test. It is now tested first, unless the table takes no column from the value.

The test has the case's name.
