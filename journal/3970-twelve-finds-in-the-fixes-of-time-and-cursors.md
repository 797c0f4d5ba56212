# 3970: Twelve finds in the fixes of time and cursors

**Found by.** An independent test of [3950](3950-a-transaction-has-one-now.md) to [3958](3958-the-past-was-refused-after-a-write.md), with the cases of `times_and_replies.py`. Nine were new with those fixes.

| Case | Cause | Fix |
| --- | --- | --- |
| `explicit_now_in_key_replaces_rows` | With one `now()`, a transaction's inserts had one key, and replaced each other. | The second fails with 23505, as in PostgreSQL, unless the time is rounded to a day or another span. |
| `default_statement_timestamp_upserts_share_a_key` | Such a default had become the transaction's time. | It is the statement's again. |
| `view_deletes_what_now_has_not_copied` | A view is at least as late as the transaction, which makes a copy from it safe, and a deletion by it unsafe. | Under `READ COMMITTED`, a `DELETE` by such a view is refused if the transaction has copied from its table by an earlier time. |
| `two_gateways_give_out_one_microsecond` | A time is unique only within a gateway, and an insert of whole rows replaces unseen. | A key that is `now()` itself is checked like a column that was left out. |
| `new_view_reads_history_without_own_write` | A view that the transaction has made is not bound again, so it seemed to read no time. | Only a transaction without DDL may read the past of what it has written. |
| `past_is_empty_after_truncate` | The table that `TRUNCATE` makes had an empty history. | Reading that before the commit fails with 55000. |
| `statement_timestamp_reply_gets_delta` | That time is a constant in the plan, so the reply did not disown its epoch. | The binder reports it. |
| `now_goes_back_on_another_gateway`, `past_changes_after_it_was_read` | A client was told a time that no epoch had reached. | A query that gives its `now()` out reads an epoch that is as late. |
| `unused_with_query_decides_the_schema` | The path was narrowed by the first name in the text. | A query with `WITH` keeps its path, and all its words are compared when it resumes. |
| `subscribe_has_another_current_schema` | A live query has no session. | It is refused unless that schema is `public`. |
| `disowned_epoch_makes_pollers_spin` | The snapshot named the same epoch again. | It waits for the next one. |

A lone query with `now()` also no longer waits for a fork to reach another transaction's time, or the epoch after one at which the cluster might have rested. That has no test.

**Cost.** On an idle cluster, `SELECT now()` in a transaction waits for up to 400 ms. An insert with `now()` in its key reads that key first. Two kinds of transaction that used to work, or to lose rows only now and then, are now refused.

**Tests.** They have the cases' names, in `now.rs`, `cursors.rs` and `migrations.rs` of `crates/serve/tests/it`. The two cases about replies are in `a_reply_with_its_transactions_time_costs_only_queries_over_now_a_snapshot`. Four cases were changed to take a refusal that loses nothing.
