# 2282: Why each known issue is open

This page says for each of [the known issues](../docs/reference/known-issues.md) whether an attempt to fix it failed, no fix is possible, or there was no time. The linked pages have the details.
Where one of them only says that nothing was built, the reason was a lack of time.

## An attempt failed

| Case | How | Page |
| --- | --- | --- |
| `parameter_takes_type_of_later_use` | The trial binding fails for a repeated key. Most uses as another type are fixed. The last attempt missed some arrays, `uuid`s and texts beside a `jsonb`. | [2180](2180-a-parameters-first-use-settles-its-type.md), [2360](2360-a-parameter-as-text-and-number.md), [2420](2420-indirect-first-uses-of-a-parameter.md) |
| `null_hides_failing_constant`, `null_beside_failing_constant_differs` | Three rules each failed some statements that work here and in PostgreSQL. | [2202](2202-a-null-failed-beside-a-constant.md) |
| `hidden_key_by_time` | A scan closed the leak, but got half of all lookups refused. | [2040](2040-a-scan-hides-the-key-and-refuses-lookups.md) |
| `small_worker_falls_behind` | Four savings were not enough for one worker. Given the state anyway, it was 23 s late. | [1770](1770-a-small-worker-swapped-for-nothing.md) |
| `full_swap_passes_memory` | With the delays of a store, paging took the worker to a gigabyte. There was no time for sorted runs within an epoch. | [1772](1772-three-limits-that-stay.md) |
| `restart_shortens_resuming` | Saving the changes with each vnode took ten times the CPU time. There was no time for separate objects. | [1772](1772-three-limits-that-stay.md) |
| `takeover_waits_half_a_minute` | A shorter wait doubled the stall when the worker came back. | [2162](2162-four-known-issues-that-stay-open.md) |
| `costly_filter_stops_sharers` | Two changes of the planner each tripled the state of views that work. There was no time for one in the workers. | [2221](2221-two-attempts-at-a-costly-shared-condition.md) |
| `rewrite_ends_large_live_queries` | With a query's rows counted apart from its passing needs, as many were ended, and others restarted each other. | [2061](2061-a-live-query-was-ended-for-others.md) |

## No fix is possible

| Case | Why | Page |
| --- | --- | --- |
| `debezium_timestamp_near_1970_has_wrong_unit` | Two different times come as the same event. Never to misread one means refusing all timestamps in milliseconds. | [2020](2020-doubtful-units-go-to-the-errors.md) |
| `new_subscriber_hears_nothing` | The first message must be a snapshot, and no running node has the rows. | [1086](1086-a-new-subscriber-in-a-stall.md) |
| `costly_epoch_outruns_results` | An epoch's cost is unknown until it has been computed. Acknowledging only then would break P28 instead. | [1795](1795-four-known-issues-looked-at-again.md) |
| `chance_deaths_stop_wide_view` | The leader sees the same as for a view that must be stopped, whatever number of deaths it waits for. A worker that guessed a lower budget might avoid some of the deaths, and there was no time for that. | [1795](1795-four-known-issues-looked-at-again.md) |

## There was no time

| Case | What a fix needs | Page |
| --- | --- | --- |
| `short_poll_waits_for_rows` | Keeping a poller's whole message until she returns. | [2060](2060-a-poll-outlasted-its-wait.md) |
| `culprits_one_by_one`, `two_runaways_stop_slow_neighbour`, `slow_view_holds_up_its_pool` | A view that can fall behind its pool alone. | [1795](1795-four-known-issues-looked-at-again.md), [2140](2140-ten-caveats-that-are-bugs.md) |
| `large_batch_stops_flooded_view`, `spinner_among_cheap_batches_holds_up_its_pool` | Rows that know their batch. | [2101](2101-a-flood-beside-one-large-batch.md), [2161](2161-an-attack-on-2100-and-2101.md) |
| `slow_disk_passes_memory` | Sorted runs within an epoch, in place of paging. | [2140](2140-ten-caveats-that-are-bugs.md), [1772](1772-three-limits-that-stay.md) |
| `broadcast_side_stays_in_memory` | A join without an equality that can read its copied side from disk. | [2140](2140-ten-caveats-that-are-bugs.md) |
| `slow_worker_stays_while_results_are_fresh` | A judgment of slowness that bears some good reports, also before results are late. | [2140](2140-ten-caveats-that-are-bugs.md) |
| `stalled_pool_holds_up_replacement` | Several pending requests in the catalog. | [2162](2162-four-known-issues-that-stay-open.md) |
| `crash_cuts_large_snapshot` | A read that continues across placements. | [2162](2162-four-known-issues-that-stay-open.md) |
| `wide_row_ends_subscription` | Workers that send a row in pieces. | [2162](2162-four-known-issues-that-stay-open.md) |
| `one_message_outgrows_full_gateway` | Computing each query's changes only when the message comes to them. | [1812](1812-live-queries-take-turns-for-a-large-epoch.md) |
| `pages_outgrow_ledger` | Pages that list older pages. | [1772](1772-three-limits-that-stay.md) |
| `spinner_on_swapped_memory_holds_up_its_pool` | Charging a view for its own swapping, and not for its neighbours'. Charging all of it passed the case, but was not shown to be safe. | [2281](2281-three-suspicions-are-bugs.md) |
| `full_disk_stops_star_sharer` | Star joins that can be narrowed and purged. | [2281](2281-three-suspicions-are-bugs.md) |
| `lone_select_is_told_to_retry` | Telling a statement that is too large by itself from one that others crowd out. | [2302](2302-a-lone-query-is-told-to-retry.md) |
| `slow_workers_restart_large_epoch` | No second move for slowness within one epoch. | [2206](2206-slow-workers-restart-a-large-epoch.md) |
| `early_deaths_never_stop_view` | A search for the view by halves. | [2281](2281-three-suspicions-are-bugs.md) |
