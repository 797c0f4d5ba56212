# 4453: Refused records that name no row

[4250](4250-a-refused-update-left-an-outdated-value.md) lists the rows that have missed a record, so that Debezium's placeholder keeps no outdated value in them. It named two gaps. Both are real, and now have cases that are expected to fail.

**A record whose key and value are both unreadable** (`record_of_no_row_leaves_outdated_value`). Nothing says which row it was for, or whether it was a change at all: a stray record can have the very same bytes.
The only rule that is never wrong is to refuse every later placeholder in the table until `TRUNCATE`. One stray record would then leave all updated rows with a large value behind in every column, where now at most one row is behind in one. The manual also promises that a bad record does not hold up its table.
Listing the record by its key's raw bytes lost too. What makes both parts unreadable is a change of the connector's converters, and the next good record's key then has other bytes.

**A record that was refused before the upgrade** (`refusal_before_upgrade_leaves_outdated_value`). Format 3 kept no list. Its table of errors has no keys, has only the start of a large value, and is emptied by its user. The topic may have been compacted.
Neither says whether the row has been written whole since, and the earlier release may already have applied a placeholder to it. So the changelog's step stands, which is a new snapshot of the rows that had refused events.

In both, the refused record is in the table of errors, and the row's value is the one from before it.
