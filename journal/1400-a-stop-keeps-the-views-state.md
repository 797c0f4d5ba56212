# 1400: A stop keeps the view's state

Case: `workers.resumed_view_loses_expired_rows`. It was also what made `series_step_stops_view` and `chance_deaths_stop_wide_view` lose rows.

**How it showed.** A view over a retention was stopped, rightly or not. After `RESUME` it lacked every row that its table no longer had.

**Cause.** A stop threw the view's state away, and `RESUME` backfilled it. [0521](0521-a-stop-needs-proof.md) and its successors only made the stop rarer.

**Fix.** The workers stop a view as before. But the ledger holds that each view over a retention is either in a pool's checkpoint, or *kept*: its last checkpoint stays in the store, and so does the later input of its append-only tables.
That follows from the log's other records, so it holds for every cause of a stop, a stopped table or source view and `max_lag` among them. A view that no checkpoint has had yet keeps all the input that it covers.

`RESUME` is a backfill with one more phase:

1. The view gets a private copy of the operators that it had in that checkpoint's catalog. Logged steps copy their state and their errors out of the checkpoint, some vnodes in each epoch. Joins that were shared are narrowed.
2. Gates feed it the kept input. For a keyed table or a view, they feed the difference between the present rows and those in the checkpoint. So no input of keyed tables is kept, and a bad row that has been deleted is never seen.

Each pool restores at its own pace, so a checkpoint stays kept until the last of them has copied from it.

| option | outcome |
| --- | --- |
| Take the whole pool back to that checkpoint, and replay the log | Not built. All other views would stand still for the replay, the ledger would grow with every epoch, and a bad row of a keyed table would stop the view again. |
| Leave the state on the workers, and buffer the view's input there | Not built. The stop would free no memory or disk, and shared operators would have to be forked in the stuck epoch. |
| **Keep the checkpoint, and copy from it on `RESUME`** | Chosen. |

**Wrong guess.** We took a node's state for independent of its id. But aggregates and top-Ns hash their keys with it, so a copy must go on placing them by the old id (`Graph::placed_as`).

**Tests.** `runaways::kept` in `freshet`, `resumption` in `dataflow`, and `a_stopped_view_keeps_its_last_checkpoint_..` and `a_kept_checkpoint_stays_..` in `coordinator`.
`a_table_that_one_pool_has_stopped_costs_the_other_pools_no_view` expected a resumed view to have lost its three rows, and now expects them.
The fuzzer's `stops` compares resumed views with PostgreSQL, and the simulator's `--stops` resumes them on the real engine under faults, with a retention of 2 s.

**Cost.** While such a view is stopped, the store keeps one whole checkpoint of its pool, and its tables' input does not expire. Nothing bounds that but `RESUME`, `CREATE OR REPLACE` or `DROP`.
A bad row of an append-only table used to be harmless once it had expired. Now it stops the view on each `RESUME`, and only `CREATE OR REPLACE` gets past it. `RESUME` takes about 25 more epochs.
A resumed view shares operators only with those that were stopped and resumed with it. The ledger, the log's entries, the status and the catalog have new fields.
