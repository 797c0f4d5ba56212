# 3370: An upgraded table learned from records that it had skipped

The case `upgraded_table_learns_from_skipped_records` found this regression of journal 3575. A table with `kafka_start = 'latest'` had begun after a record with an odd key. After the upgrade, that record made all its tombstones go to the table of errors, and their rows stayed.

Formats 2 and 3 did not keep where a table began, so nothing can tell which of the earlier records it has read.

For a table that did not begin at the earliest record, what those records show is now kept apart from the table's own evidence. A key is used only if both agree. It is refused only if the table's own evidence refuses it. Otherwise the table waits, and asks for a `kafka_key_format`.

We rejected learning only from the records after the last odd one. If the table had read that record, a tombstone could delete another row. So the case now accepts the wait, gives the option, and then asks for the same rows as before.

The unit test has the case's name.
