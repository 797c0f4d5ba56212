# 3111: A review of the general operators, and why guessed keys were withdrawn

## Keys that are guessed from names made views explode
[3101](3101-dimensions-first.md) changed the order of joins where a table's first column was named like its key. Three ordinary views defeat that. Each ran once in `engine_cost` over 100,000 rows, with equal digests.

| view | as written | reordered |
| --- | --- | --- |
| `alerts JOIN devices JOIN sites`, where each `id` is unique within a tenant, and both tenants are compared with the alert's | 0.02 s, 6 MB | 11.8 s, 420 MB |
| a few `incidents JOIN users JOIN teams`, where `teams (team_id, teammate)` lists members | 0.04 s, 8 MB | 4.6 s, 235 MB |
| `clicks JOIN suspects JOIN tags`, with ten suspects, and a filter on `tags (tag, item)` | 0.02 s, 3 MB | 6.9 s, 411 MB |

The cost is quadratic, so at real sizes these views would be stopped.

| remedy | |
| --- | --- |
| Stricter guesses | They would catch the first view. Nothing in the other two tells them from views that gain. |
| Measure the tables at `CREATE` | Tables are often empty then, and ids may begin to repeat later. |
| Reduce the dimension by a semi join with the facts | It is safe, but sends each fact to one more join, which is what the rule saved. |
| **Withdraw the rule** | Chosen. Its code is in 0a25e1f7 and d32a7117, and the fuzzer keeps its shapes. |

That gives up these gains, which are single runs side by side. The figures beside ee39a249 in [3100](3100-a-join-keeps-logs.md) include the rule, and are now too good by about as much.

| without declared keys | with the rule | without |
| --- | --- | --- |
| TPC-H | 4.0 s, 318 MB | 4.7 s, 356 MB |
| videos | 4.1 s, 295 MB | 5.1 s, 331 MB |
| 4, 8 and 25 views of four tables | 0.48, 0.51 and 0.85 s | 1.25, 0.88 and 1.49 s |

## What held
- **Logs.** Six views with inner, left, full, semi and anti joins over skewed keys began on ee39a249, with workers of 48 MiB. All nodes were killed and the store was upgraded. Five views with lookups were added.
  Then workers joined and were killed between writes and deletions, and all nodes restarted. Every answer was DuckDB's. Forgetting was only read and fuzzed.
- **The first index of a large log.** One worker of 512 MiB held 20M narrow rows. Two batches of dimension rows had them indexed, in 0.6 CPU-seconds each, and did not raise its peak of 480 MiB. Fuel still does not bound that work.
- **A failing bound that is checked apart** (5bbd5c41). Of 45 views with a bound that divides by zero, behind various guards, six no longer fail, since no row reaches the bound. None fails that had an answer in ee39a249.
  Courier's 60 hand-written views have 422 nodes with it and 410 without. Their operators get 0.8% more rows, and the state is the same.
- **The six rewrites** of [2880](2880-six-rewrites.md). We read all but the as-of rule, and found no fault. The fuzzer's `rules`, `idioms` and `queries` ran 17,000 queries on new seeds without a finding.

## Open questions
- An operator that passes each id's first row, and the others apart, would make the rule safe. The first rows could be joined early and the repeats late, and both would stay append-only.
- Indexing a log should burn fuel.
