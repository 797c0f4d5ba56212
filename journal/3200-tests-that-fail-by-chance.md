# Tests that fail by chance

`scripts/test` passed on 66b202cc on one machine, and failed on another with 32 cores. `dead_pool_holds_swap_only_until_its_max_lag` gave up waiting for the backfill of a `TRUNCATE` in a frozen pool.

## The likely cause

`Cluster::pause` sent SIGSTOP and returned, but a process's threads go on until one of them has handled the signal. That took up to 58 ms on a busy machine, and the whole `TRUNCATE` takes 14 to 23 ms. So the worker could finish the backfill, and the test polled for a state that had passed.
The failure itself was not reproduced in 162 tries, and the old test dropped the reply that would have told. Its `max_lag` of 5 s, set before the fault, could have had the same effect. Both are mended, and the test now prints the reply.

## A fault of the product

A starting worker removes the cache folders that nobody has locked. It could remove that of another cluster's coordinator between its creation and its lock. That coordinator then kept no bookmark, and reported a problem until it was restarted. This was found by reading. The folder is now made again.

## Each test that was changed

| Test | Change | Reason |
| --- | --- | --- |
| All that use `Cluster::pause` | It returns once the process has stopped. | See above. |
| The six of `requests` that use `lose_pool`, and four of `pools` | `max_lag` is shortened after the fault. One of `pools` now also lengthens it afterwards. | A stall could stop the views at the wrong time. |
| `begin_in_frozen_pool` | It fails at once if the request is answered. | It hid the cause. |
| `update_from_slow_pool_blocks_feed` | It reads at the update's epoch. | The other gateway's status may be older. |
| `a_frozen_pool_holds_up_only_those_who_read_it` | It waits for the pool to be `unavailable`. | Its steps may take less than the failure timeout. |
| Python's PostgreSQL, Tansu and Azurite | They reserve their ports as the Rust tests do. | A port was chosen and then released. |
| `runaways`: `an_edit_that_replays..`, `edit_stops_join..`, `a_row_that_renumbers..`, `self_joined_batch..`, `large_sort..`, `a_spoiled_swap_file..`, `an_edit_that_meets..` | They wait for the epoch before they query it. | A gateway lets a query wait for only 60 s. Three failed so. |
| `runaways`, `large_epochs` | The limit on a hang is 480 s, and was 120 s. | A fork runs at a low priority, so overload slows it ten times as much. Two failed so. |
| `replaced_in_forks` | A statement that is backfilled in a fork may take 300 s, not 30. | The same. |
| `a_view_that_is_costly_in_every_epoch..` | After the last batch the view may pass through six states at most. This replaces a `max_lag` of 30 s. | That judged speed, and failed. |
| `a_view_over_a_retention_loses_nothing..` | Its `CREATE` may say `pool_too_far_behind`. The rows are checked as before. | The backfill goes on after that reply, which came once. |
| `demo.cjs` | It looks for the newest rebalance in the list, and takes `recovered w5` for `join w5`. | The list keeps only the newest. A worker that was found slow before it joined is called recovered. Both causes were read from the code, after three failures. |

## The order of the steps

The integration tests passed with 9 and with 14 at once on seven cores. With 22, five failed, and with 28, three others. So `scripts/test` now gives each test in real time two cores, and runs nothing beside them.
To pay for that, the tests of `dataflow`, `sharing`, `sim` and `sql`, which took 283 s one after another, run at a low priority beside the fuzzers and the known issues. The fuzzers keep their priority, since their PostgreSQL has a time limit.

Stores in memory were considered, to spare the tests slow writes. The longest `fsync` beside these runs took 1.5 s, and no failure was traced to one, so there is only a `sync` after the build.

## Open questions

- The new order has not been timed as a whole.
- The count of a fork's states has not been tried on a build that skips no epochs.
- Why the cluster of `pg_restored_tables_disagree` in audit/cases once did not start is still unknown.
