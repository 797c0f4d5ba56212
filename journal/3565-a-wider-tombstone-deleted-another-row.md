# 3565: A tombstone with a wider key deleted another row

The case `wider_tombstone_deletes_another_row` found it. The tombstone of tenant `b` and id 1 deleted tenant `a`'s row in a table whose key is only the id.

Fields beyond the table's key were ignored. Such a tombstone now goes to the table of errors. A table of Debezium's changes already compared those fields with its row's, and still does.

The test is `tombstone_has_another_key_than_the_table`.
