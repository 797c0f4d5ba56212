# 3608: An update brought an expired row back

**Found by.** The review of backlogs, with the case `update_revives_expired_row`.

**How it showed.** A transaction extended a hold, the hold expired and was seen to be gone, and the `COMMIT` brought it back.

**Cause.** Workers expire rows by themselves, so the coordinator knew of no write.

**Fix.** A write notes when the first of the rows that it has read expires. The coordinator answers `Conflict` if an earlier epoch is past that time. A statement that is alone does the same. A change of the expiry counts as an alteration of the table.

**Cost.** `Read::expires` is in the protocol. A lone `UPDATE` or `DELETE` of a table with an expiry looks its rows up a second time.

**Tests.** `update_revives_expired_row`.
