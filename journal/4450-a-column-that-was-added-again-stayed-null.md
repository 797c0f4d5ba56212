# 4450: A sink's column that was added again stayed NULL

**Found by** a review of the sink to PostgreSQL, and confirmed by the case `column_added_again_stays_null`.

**How it showed.** After `ALTER TABLE v DROP n, ADD n INT` in the destination, the sink was `running`, and the earlier rows had NULL for good.

**Cause.** A sink compares its table with its checksum only if the table's files have been replaced. Dropping a column replaces none, and the names and types were the same again.

**Fix.** The receipt also has each column's number, and another number under a known name has the table compared too. That covers two columns that exchange their names. A column that was copied before it was replaced passes the comparison.

**Cost.** Such a migration has the sink read its table once.

**Test.** That case.
