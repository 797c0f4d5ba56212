# 4456: What a test of the fixes 4450 to 4455 found

An independent test found three faults that those fixes had brought, and two that they had left. Each case is its fix's test.

| Case | Cause | Fix |
| --- | --- | --- |
| `failed_token_function_stops_producer` | TypeScript marked a batch as in doubt before it had a token, and left it so if that failed. | It takes the mark back. |
| `view_in_local_time_stops_sink` | The sink looked for its rows in UTC, where the view's filter hid them. | It looks with the settings that its deletions have. |
| `users_replaced_column_stops_sink` | A column of the user's own had the table compared, and that fails beside her own rows. | Only the view's columns count. |
| `refused_empty_batch_doubles_rows` | A replay did not look for the note of an empty batch. | It does. |

`column_replaced_behind_view_stays_null` stood until [4461](4461-a-column-was-replaced-behind-a-view.md). A view keeps its columns' numbers when the table behind it gets another column, and PostgreSQL's dependencies do not say which column of the view reads which.
Comparing the table after any change to them would stop a sink beside the user's own rows, as in the third case. That was not tried.

`hidden_null_key_deletes_users_row` stood until [4460](4460-a-users-row-passed-for-a-hidden-one.md), and is older than these fixes. The sink looks for a written row by its key, so the user's row with the same NULL passes for the hidden one, and is later deleted for it.
Looking by all values would notice that, but would stop a sink whose rows a trigger alters. That was not tried either.
