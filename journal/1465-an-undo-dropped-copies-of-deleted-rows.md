# 1465: An undo dropped the copies of deleted rows

Case: `statements.write_beside_script_loses_copies`.

**How it showed.** A script had copied `old` to `new`. Another client saw the rows there, and deleted or overwrote them in `old`. The script then failed, and its undo dropped `new`.

**Cause.** The undo took a copy for expendable as long as its original's table existed ([1541](1541-an-undo-dropped-the-only-copy.md)).

**Fix.** There is now one rule: a value may go only if the request wrote it, and if what it was computed from is still there.
The undo locks the keyed tables behind everything that the request has copied from, as it does the tables that it drops, and asks who has written them. The coordinator refuses the undo if one of them is written after that.

If somebody else has written them, the undo runs the queries of the request's `INSERT`s again. It goes ahead only if they still give every row of the new tables. So a failed script is still undone beside a producer who only adds keys.
In any other case its DDL stays, and the reply is 409.

**Tests.** `write_beside_script_loses_copies` and `a_script_is_undone_if_its_originals_have_only_gained_rows`, in the gateway's `writes.rs`.

**Cost.** The producers of a keyed original wait for the undo, which may take as long as the copy did. A failed script keeps its new table if a producer has changed a copied value meanwhile.
After any write to a keyed original, it also keeps copies that can't be compared: those in a new column or in a table with a watermark or a retention, and those that were computed from the clock or from another new table.
