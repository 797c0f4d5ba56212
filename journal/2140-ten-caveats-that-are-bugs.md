# 2140: Ten caveats that are open bugs

A checker who had written none of the code read the documents, and the costs and remainders of the journal's pages from 1000 on, beside [the list of promises](../audit/promises/README.md).
These ten breaches had no line in the known issues, and most read as design. Each now has a line, and a case in `audit/cases/caveats.py`. None loses data or gives a wrong answer.
All stood on `e426007a`. The controls that the cases name did not. **This review tried no fix.**

| Case | Promise | What happened | Admitted in |
| --- | --- | --- | --- |
| `costly_filter_stops_sharers` | P57 | One view's costly condition got five cheap views stopped, also with the default limit. | nowhere |
| `slow_view_holds_up_its_pool` | P36, P58 | One batch of 300,000 rows for a view over a retention held up an unrelated view for the 15 s that the case waits. | [1790](1790-a-spinner-is-stopped-within-seconds.md) |
| `takeover_waits_half_a_minute` | P37 | After a crash, results stood still for the 12 s that the case waits. The takeover comes after 30 s. | [1832](1832-a-full-workers-loss-stopped-all-results.md) |
| `stalled_pool_holds_up_replacement` | P68 | A replacement in the default pool had no answer after 15 s. | [1520](1520-a-backfill-for-each-pool.md) |
| `crash_cuts_large_snapshot` | P17 | A running gateway hung up in the middle of a snapshot of 160 MB. | [1505](1505-a-delta-one-view-at-a-time.md) |
| `wide_row_ends_subscription` | P17 | A running view's subscriber got `view_failed` for a row of 144 MB. | [1503](1503-a-wide-row-is-sent-in-pieces.md) |
| `long_outage_overtakes_restored_cluster` | P74 | After an outage of 200 days, the original's subscriber got nothing from the copy. | [1564](1564-an-original-overtook-its-restored-copy.md) |
| `slow_disk_passes_memory` | P30 | A worker passed its bound with a swap file of 5 ms a read, and in two runs of three with 1 ms. It kept to it without a delay. | [1170](1170-thrashing-that-never-ends.md) |
| `broadcast_side_stays_in_memory` | P32 | A worker of 32 MiB took 24 MB into a join without an equality, and all 60 MB into one with. | the documents |
| `slow_worker_stays_while_results_are_fresh` | the 10 s of `slow_worker_keeps_its_share` | A worker that ran 2 ms in each 10 kept all its vnodes in three runs of five. | nowhere |

**The costly condition.** A join that up to eight views share keeps only the rows that pass one of their conditions. `implied`, in `sharing/src/predicates.rs`, makes that one expression, whose time is charged to all of them.
Charging it rightly is not enough, since it would go on running after one view was stopped. Leaving out the conditions that call functions of text would end the bug, but would widen joins that such conditions keep small today.
[Two attempts](2221-two-attempts-at-a-costly-shared-condition.md) have since measured that.

**The slow worker.** The rule of [1910](1910-one-better-report-acquitted-a-slow-worker.md) applies only once an epoch has waited for half a second. Until then a worker must seem slow in every report for 3 s, and on a crowded machine some reports say less.
It was kept for up to 40 s, while results took at most 0.9 s, so P39 itself held. In one such run it was really stopped for 75% of the time. With a limiter of real-time priority it was relieved after 5 to 9 s, and so it was within 15 s whenever results were late.
The older case stands only if results are late too, and so did not show this.

## The fifteen weakened promises

| Promise | What the documents say now |
| --- | --- |
| P10, P18, P26, P29, P31, P54, P56, P65, P77 | The promise. |
| P17, P30, P57, P68 | The promise. Each still had an exception that read as design. Those are the cases above, and the documents now leave them to the known issues. |
| P66 | The promise. A `SUBSCRIBE` whose columns change fails and is run again, but gets no `end` ([1500](1500-a-query-that-no-longer-fits-is-in-error.md)). |
| P76 | The promise, but for a copy in the original's place that nothing can tell from the original. Nodes start on that. It does no harm, as the scenario `rewound` checks. |

Three more admitted weaknesses got no case then. [2281](2281-three-suspicions-are-bugs.md) has since confirmed them.
