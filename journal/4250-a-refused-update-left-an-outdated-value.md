# 4250: A refused update left an outdated large value

**Found by** the case `unavailable_value_keeps_outdated_one`.

**How it showed.** Debezium's update of a large value went to the table of errors for another column. The next update left that value out, and was applied. The table then had a row that its source never had.

**Cause.** The reader asked whether the row had a value to keep, but not whether it had missed a change of it.

**Fix.** A refused record's row is found from its value or its key. Marks in the log list that row with the columns which the record did not leave out, and an update that would keep one of them is refused too. A whole row or a delete takes the entry away.

The list has 4,096 entries. Once it is half full, a table with an `envelope` first looks whether it has a refused record's row at all, so a snapshot with many bad rows takes no room. If it overflows all the same, those columns count as outdated in every row until `TRUNCATE`.

**What lost.** The table of errors can't be the list, since the manual has users empty it. A flag in the row's hidden column would need no limit, but a table without an `envelope` lacks that column, and setting it would add a version to a history. One flag for the partition would refuse sound updates after a single bad record.

**Cost.** A refused record of a keyed table is parsed once more. A full list is 8,192 marks, which a gateway reads when it takes the topic over. Records that were refused before the upgrade are not listed, and neither is one whose key and value are both unreadable.

**Tests.** That case, `refused_update_is_forgotten`, `many_refused_updates_are_forgotten` and `no_row_is_forgotten_for_lack_of_room`.
