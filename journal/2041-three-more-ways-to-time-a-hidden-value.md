# 2041: Three more ways to time a hidden value

[1881](1881-a-querys-time-told-a-hidden-value.md) put a reader's conditions on columns outside the key and the indexes behind the policy. An attack on it found three places where her choices still met hidden rows.

| Case | How it showed | Cause |
| --- | --- | --- |
| `security.page_tells_hidden_value_by_time` | A live query with `ORDER BY salary LIMIT 1` was 200 times as slow to resume if its window ended beyond a hidden change's salary. | Changes were tested against the window's bound before the policy. |
| `security.sorted_changes_tell_hidden_value_by_time` | Under `level IN (1, 2)`, resuming was 17 times as slow if the reader's list had a salary of many hidden changes. | An epoch's changes are sorted once for all queries of a kind, and were searched by her conditions. The policy's list or range was only tested on what that found. |
| `security.transaction_tells_hidden_value_by_time` | Under `REPEATABLE READ`, a `SELECT` by key was 1.8 times as slow if hidden rows passed its other conditions. | The check for conflicts looked the rows up again, with all her conditions and before the policy. |

**Fix.** The bound is tested after the policy. Unless a policy is only equalities, changes are searched only by its own conditions and by hers on the key and the indexes.
The check for conflicts looks rows up by the policy's conditions and the key.

**Tests.** `page_tells_hidden_value_by_time` in `live/src/query.rs`, and `transaction_tells_hidden_value_by_time` in the gateway's `psycopg_client.py`.

**Cost.** Under a policy that is more than equalities, a live query looks at more changes, and a page runs the policy on changes beyond its window. That took about 0.1 µs for each page and change in [2260](2260-a-review-of-2041-to-2044-and-2201.md). Nothing changes under `tenant = claim`.
