# 3377: A backslash dropped a WHERE clause

An independent test of the clients found it, as `backslash_drops_where_clause`. TypeScript's `sql` got `undefined` for a piece with an escape such as `\u` or `\1`, and joined that word into the statement. There it was an alias, so a `DELETE` emptied its table.

A `Query` now refuses such a piece. We rejected using the raw text for it, since a backslash would then mean different things in two pieces of one statement.

The tests are the case and `values.mjs`.
