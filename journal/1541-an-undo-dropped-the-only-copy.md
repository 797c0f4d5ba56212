# 1541: An undo dropped the only copy

Case: `statements.drop_beside_script_loses_copies`.

**How it showed.** A script had copied `old` to `new`. Another client saw the rows there, and sent `DROP TABLE old` itself, as one might after a 503. The script then failed, and its undo dropped `new`.

**Cause.** [An undo](1240-a-new-leader-kept-a-script-from-being-undone.md) knew that a table held copies, but not of what.

**Fix.** A script records the relations that its writes read. It is not undone if one of them is gone, and the undo's own change of the catalog checks that again.

[1465](1465-an-undo-dropped-copies-of-deleted-rows.md) does the same for rows that another client deletes or overwrites in the original.

**Test.** `drop_beside_script_loses_copies`, in the gateway's `writes.rs`.

**Cost.** The catalog's record of a script has changed.
