# 0760: Undoing a script lost the rows that it had moved

**How it showed.** `CREATE TABLE archive ..; INSERT INTO archive SELECT ..; DELETE ..`, followed by a failing statement and a `DROP`, deleted the rows and then dropped the archive. A script whose client hung up stopped between two changes of the catalog.
And `ADD COLUMN ..; UPDATE ..; DROP COLUMN ..`, or `TRUNCATE a; INSERT ..; TRUNCATE b`, had worked before page 0602 and were now refused.

**Cause.** The undo asked only whether other clients had written to the new tables. It knew only `CREATE`, went by a statement's kind and not by its effect, and ran as part of the client's request.

**Fix.** The undo is the difference between two catalogs, and is tried on a copy before the script runs. It covers new columns and names too, and any number of changes.
It is left out if the request has both copied rows into what would be dropped and overwritten rows elsewhere, or if another client has stored a value there. The reply is then 409.
DDL that can't be undone becomes one change if only constant `INSERT`s stand in between, which are checked first. A script of several changes goes on without its client.

We did not move a `DROP` ahead of a statement that reads rows, since a failing copy must leave the original.

**Tests.** `undo_drops_moved_rows`, `a_migration_applies_whole_or_is_undone`, `a_migration_outlasts_its_client` and `a_script_may_empty_and_fill_one_table_after_another`, in the gateway's `writes.rs`.

**Cost.** Hanging up does not cancel such a script. Producers of a table wait while its new column is taken back.
