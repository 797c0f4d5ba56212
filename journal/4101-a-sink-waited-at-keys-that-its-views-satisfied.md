# 4101: A sink waited at keys that its views satisfied

**Found by.** The cases `tables_apart_break_foreign_key` and `users_row_stops_one_row_view`, and `foreign_key_stops_appending_sink` of an independent test.

**Causes.** Where one statement can't change all tables, the sink took them in the order of its list, and an appending sink in the order in which their buffers filled. And a view that can have only one row has an empty key, which matched no row that the table had already.

**Fix.** `postgres/references.rs` reads the foreign keys. The rows that nothing refers to are deleted first, the new rows are written from the referenced tables down, and the other old rows go last.
All deletions first would fail where a line moves from an old order to a new one. All deletions last would fail where a new row takes an old one's unique value.

The single row of a view now goes by its table's primary key, or by its only unique index, if some row has those values. It updates that row, as a keyed view's would.

**Limit.** No order helps keys that form a circle through several tables. They must be deferred.

**Tests.** The three cases, and `foreign_keys_hold_while_tables_are_changed_apart` and `a_view_of_one_row_goes_by_its_tables_key` in `sink_destinations`.
