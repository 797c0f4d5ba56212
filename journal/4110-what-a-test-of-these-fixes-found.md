# 4110: What a test of the fixes 4100 to 4109 found

An independent test found eight faults that those fixes had brought. The cases of `staged_rows` are the tests of the first seven.

| Case | Cause | Fix |
| --- | --- | --- |
| `one_row_view_deletes_users_row`, `one_row_view_eats_users_rows` | The single row of a view took over each row whose key it came to, and deleted the one that it seemed to have left. | It takes a row's place only when it appears or keeps its key, and deletes nothing for that. Otherwise the sink waits, as before. |
| `appended_rows_lose_their_order` | Short rows filled holes in the staging table. | Staged rows are numbered, and sorted. |
| `deferred_key_stops_tables_apart` | A deletion was put off for a key that is not checked before the commit. | Such keys do not count. |
| `long_key_stops_users_replication` | A publication of all tables took in the table of long keys, which its subscriber lacked. | Any publication rules that table out. |
| `long_key_escapes_later_trigger` | Rows there were still updated after the table had got a trigger. | The sink waits at such an update. |
| `deep_document_stops_source` | The limit on a `json`'s depth also held for a table that follows PostgreSQL. It missed `INSERT`, casts and arrays as well. | The limit is undone. A cast can't get one, since imported views must compute what they did before. The sink waits, and goes on without loss once its column is a `text`. |
| `sink_gaps::keyed_sink_waits_for_replaced_spinner` | A fork computed a replaced view up to the swap for a sink that nets those epochs, which then waited for 63 s where it had been 2 s. | A fork owes such a sink only the epochs that screens have shown. |
