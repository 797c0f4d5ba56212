# 1540: A second migration undid the first

Case: `statements.second_migration_undoes_the_first`.

**How it showed.** Two clients sent `CREATE TABLE IF NOT EXISTS new ..; INSERT INTO new SELECT * FROM old; DROP TABLE old`. The first was answered with 200. The second failed, since `old` was gone, and its undo dropped `new`. No row was left.
In the same way, a failed script dropped an empty table and a materialized view that another client had just made.

**Cause.** A script's undo was planned while the script was checked. The catalog can change between that and its first change, which may also wait for a query or for another script. The undo then took for the script's own what `IF NOT EXISTS` had only found.

**Fix.** The undo is planned again as a part of the first change, from the very catalog to which that applies. Every undo is read from the catalog.

**Test.** `second_migration_undoes_the_first`, in the gateway's `writes.rs`.

**Cost.** The DDL of a script with several changes is planned once more.
