# 1850: The earlier checks and reviews

This is the record of every check of the promises before the fifth, and of the reviews that tried to break the fixes, in the order in which they were written down.
Each part is as it was written then, so a bug that it calls a known issue may have been fixed since. [Verification](../docs/explanation/verification.md) has the latest results.

## The first runs of the audit

Before [the check of 5 January 2027](#the-check-of-5-january-2027), the whole audit was run twice, six scenarios at a time, by a checker who had written none of the code under test. The machine was shared with other work, at loads of 25 to 100 on 32 cores.
Neither run found a wrong answer, a lost or doubled row, or a message out of order.

| Commit | Seed | Scenarios passed | Answers compared | Failures |
| --- | --- | --- | --- | --- |
| `3a88d96` | 9101 | 62 of 64 | 2,655,430 | `flood`, `exploding_join` |
| `5457b7f` with a part of fix 16 | 9300 | 64 of 65 | 2,682,176 | `bad_store` |

- **`flood` broke the third promise.** A new leader overrated the workers' speed, and acknowledged batches 29 s ahead of the results. That was fixed before the second run (finding 15).
- **`exploding_join` was out of date.** Its join now fits on the workers' disks, so it stayed right and was not stopped. The scenario now limits the disks.
- **In `bad_store`, a task of a gateway panicked** when it had to open a connection to the store. The gateway went on, and no other check failed. That was fixed afterwards (finding 17).

With fix 17, `bad_store`, `rude_store`, `storm` and `flood` were run with seeds 9300 and 9301, and seven of the eight runs passed. One `flood` made steady progress, but did not end within the scenario's 150 s.
Needless rollbacks had slowed it down (finding 16). With the rest of that fix, `flood` and `runaway_views` passed with both seeds. `spoiled_caches` and `moving_runs` also passed with `--direct-io`.

An outside checker with its own clients passed on the binary of the second run, in all eight of its scenarios and within all its time limits. It ran Tidewater with 60 views, on four workers, at 10,000 events a second.
The longest delay was 0.2 s in a join or leave, 0.3 s in a crash, 1.4 s in a pause, and 1.0 s when every process was killed.
At `a11437f` it had also run Tidewater with 1,200 views, and Courier with 64 MiB for each worker. There it missed one time limit: with 64 MiB, results took 2.25 s during a leave, where 2 s are promised. Those runs have not been repeated.

At `b6dbda09`, the fuzzer tried 399,740 queries and found no difference from PostgreSQL: 253,145 of `queries`, 77,468 of `dashboards` and 69,127 of `large`, each from seed 12,000,000.
It compared 4.5 million answers, of which 2.6 million had rows. For 761 of the queries, PostgreSQL could not give all answers.

Over all its runs, the audit has found seventeen defects. [Journal 0402](0402-what-the-audit-found.md) lists them by their numbers, with every run. These points still deserve caution:

- **One finding was a wrong answer**, in a live query that was started while its view was in error. It is fixed.
- **Code review and fuzzing found more wrong answers that the audit had missed.** All are fixed, but they are a reason to expect others, above all in rare plans, in views that come to share state, and at extreme sizes.
- **The limit of 10 s on acknowledgements is little tested.** It has been exceeded for several reasons, two of which were found only in the latest runs. Too few runs have passed since to rule out another.
  In particular, admission learns nothing from the epochs that are computed during a recovery, so it keeps a wrong estimate until that is over.
- **`during_replans` depends on timing.** It fails if its faults miss the replan's short backfill. That happened in one run of four at first, and in no run of [the second check](#the-second-check).
- A view that outgrew memory during its backfill, while a worker died, held up all views for 1.7 to 4.2 s.

To check the audit itself, `audit/spoil.py` corrupts a good record in nine ways, from a lost row to a false lag. The judge reports each of them.

## The check of 5 January 2027

After about 180 bugs had been fixed, a checker who had written none of the code judged Freshet against [the list of 92 promises](../audit/promises/README.md).
Every node was its own process, and nodes failed under load. Fixes were still landing, so each run names its commit, and **no run is of a commit after `953b7d7`**.
The load is the machine's load average, on 32 cores that were shared with other work. Above 30, `check.py` and the outside checker report times but do not judge them.

**No run found a wrong answer, a lost or doubled row, or a message out of order.**

| Checker | Seed | Commit | Load | Result |
| --- | --- | --- | --- | --- |
| `check.py`, the first 15 scenarios | 2701 | `7b7f2f9` | 30 to 88 | **11 passed.** `retention` broke P30, `big_epochs` P17, P18 and P25, `skew` P45, and `max_lag` failed on a wording. |
| the audit, all 65 scenarios | 2702 | `8f77513` | 19 to 83 | All passed, with 2,738,954 answers compared. |
| `check.py`, the six new scenarios | 2703 | `8f77513` | up to 83 | All passed. |
| the outside checker: `chaos` on all 1,200 of Courier's views | 2704 | `1b1b2e7` | 26 | Passed, within its time limits. |
| the same, with 64 MiB for each worker | 2704 | `e9e355a` | 32 to 44 | All answers were right. Times were not judged: up to 2.2 s when calm, 5.0 s in a leave and 7.9 s in a crash. |
| the outside checker's eight scenarios | 2704 | `1b1b2e7`; `steady` at `ff5c076` | 25 to 63 | All passed. Times were judged only in `chaos` and `crash`. A first `steady` did not start, since its binary had been deleted. |
| 14 tools for PostgreSQL | | `e9e355a` | 26 | All work. |
| 19 earlier attacks, and two stalls | | `e9e355a`; the stalls at `ff5c076` | 28 to 63 | All are gone. |
| `retention` | 2701 | `e9e355a` | 25 to 35 | **Failed: P58 and P40.** All views stood still, and it was ended by hand after 393 s of that. |
| `followed`, `contended` | 2705 | `ff5c076` | up to 61 | Both passed. |
| `max_lag` | 2701 | `ff5c076` | up to 52 | Passed, after the message was changed. |
| `emptied`, `libraries`, `rolling`, `tls` | 2705 | `953b7d7` | up to 51 | All passed. |
| `skew`, `slow_worker` | 2701 | `953b7d7` | up to 73 | `skew` passed, after its fix. `slow_worker` missed a time limit, which was not judged. |

These promises were broken. Each has a case in `audit/cases/promises.py`, and [the known issues](../docs/reference/known-issues.md) name those that are still open.

| Promise | What happened | Case | Afterwards |
| --- | --- | --- | --- |
| P58, P40 | A view that spun over a table with a retention was not stopped, and held up all others. Each small step of its trial was within the limit of CPU time. A fix had caused this: at `7b7f2f9` the case's view is stopped in 3 s. | `spinner_over_retention_holds_up_all` | At `5c90785`, the case's view was stopped within 15 s. That fix lost rows and [was undone](1302-a-wait-is-better-than-lost-rows.md), so it is a known issue. `retention` holds both at `f94361d`. |
| P17 | A subscriber who was behind when her view grew to 120 MB got `view_failed` from a gateway of 256 MiB, though the view ran. | `grown_view_ends_its_stream` | Fixed: gone at `5c90785`, also in `big_epochs`. |
| P18, P25 | One epoch that changed a view by 48 MB gave connected subscribers of such a gateway a snapshot in place of a delta. | `big_epoch_forces_snapshot` | Still stood at `5c90785`, and is gone at `f94361d`. |
| P21 | A new subscriber got no message during a stall. This was tried by hand, at `1b1b2e7`. | `new_subscriber_hears_nothing` | Still stood at `5c90785`, and is a known issue. |
| P30 | Workers of 48 MiB took up to 279 MiB for one batch, where 248 are allowed. | `batch_outgrows_worker` | The case is gone at `5c90785`, but `retention` broke P30 again, by more. It holds at `f94361d`. |
| P45 | After moves for skew, one leave of four moved 31.7% of the vnodes, where 30% may. | `leave_after_skew_moves_too_much` | Fixed: 26.7% at `953b7d7`. |

P39 is in doubt. In both runs of `slow_worker`, a worker that was evenly five times too slow lost only 5% of the vnodes, and results still took up to 3.8 s and 4.9 s, where 2 s are allowed. The load was over 70 both times. On cores of its own, the scenario passed in the second check, and on shared cores it failed twice in the third.
`max_lag` got the right status and code, but looked for the word "stopped" in the message. The message now has it, and the scenario demands the code too.

The six new scenarios are in `audit/promises/edges.py`:

| Scenario | What it checks |
| --- | --- |
| `followed` | Tables follow PostgreSQL while it, the gateways, the leader and the workers crash. Each transaction stores the sums that its tables then have, and every epoch must agree with them (P12). |
| `contended` | `UPDATE`, `ON CONFLICT`, `INSERT .. SELECT`, `DELETE` and batches meet on the same rows while nodes are harmed. Each answered statement must count once, and in order (P10). |
| `emptied` | `TRUNCATE` and `CREATE OR REPLACE` lose their gateway, the leader or a worker in the middle (P66, P67). |
| `libraries` | The Python and TypeScript clients send and subscribe through faults and a blackout (P91). |
| `rolling` | Every node is replaced under load, and new workers find old files in their caches (P77, P34). |
| `tls` | A gateway with a certificate, strangers at the nodes' ports, other origins, and secrets in the store (P87). |

This check left out P44 (scale), P92 (the tutorial), Avro, Debezium and Parquet in P13, very large transactions in P12, and an upgrade between two different builds in P77.

## The second check

The same list was checked again on that day, by another checker who had written none of the code. **The runs are of `5c90785`**, with seed 3101, unless the table says otherwise.
The runs had eight cores to themselves, up to five at a time, so all time limits were judged, whatever the load of the other 24. **No run found a wrong answer, a lost or doubled row, or a message out of order.**

| Checker | Load | Result |
| --- | --- | --- |
| `check.py`, the first 15 scenarios | 35 to 182 | **11 passed.** `big_epochs`, `retention`, `full_disk` and `overload` broke the promises below. With `slow_worker`, results took 2.9 s at worst, and 0.9 s from 8 s in. |
| the six scenarios of `edges.py` | 78 to 127 | All passed. |
| the five new scenarios of `corners.py` | 36 to 182 | **Four passed.** `large_transactions` failed. |
| the outside checker, on Courier's 1,200 views at 10,000 events a second: `chaos`, `slow`, `rebalance`, `crash` | 42 to 126 | All passed. Results took up to 0.4 s when calm, 0.7 s in a join or leave, 1.2 s with a slow worker, and 2.2 s when every process was killed. |
| its `chaos` at 5,000 events a second, with 64 MiB for each worker and seed 11743 | 45 to 148 | Passed. Results took up to 2.9 s, and a worker 243 MiB. |
| its `overload` on Courier | 70 to 81 | Passed, and every view answered at the end. The workers suddenly ran 40 times slower, and a batch that had been acknowledged waited 21 s for its results. |
| the audit: `exploding_join` and both `during_replans` | 52 to 182 | All passed. |
| `migrations`, `contended` and `mayhem`, with seed 3102 | 34 to 48 | **`migrations` failed**, and the others passed. |
| uncommitted builds of later fixes, with seed 3102: the scenarios of `edges.py` and `corners.py`, `retention`, `full_disk` and `mayhem` | 56 to 87 | Of 16 runs, ten passed. `large_transactions` failed twice, and `full_disk`, `migrations`, `contended` and `mayhem` once. The last three led to the last three rows below. |
| a build of `335116b`, with seed 3102 | 48 to 65 | `big_epochs` and `retention` passed, and **`migrations` failed**. Of the seven new cases below, only `stopped_table_takes_batches` was gone. |
| 34 cases, mostly those that journal pages 0740 to 0901 name | 63 to 71 | 25 were gone. The other nine were known issues. |

Some scenarios ran more than once. The first `retention` gave no verdict, since an older copy of the judge crashed. The first `formats` failed because `freshet ingest` gave up when a fault hit it as it started, and had never been killed half way; the scenario now runs it again, and kills it once rows arrive.
`overload` ran three times and `full_disk` twice, to find the causes of their failures.

| Promise | What happened | Case |
| --- | --- | --- |
| P12, P57 | One transaction of 1.2 GB in PostgreSQL stopped the table that followed it, on four workers of 256 MiB. Transactions of 200 MB arrived whole through crashes. | `large_transaction_stops_table` |
| P18, P25 | Connected subscribers got a snapshot in place of a delta, as in the first check. | `big_epoch_forces_snapshot` |
| P30 | Workers of 48 MiB took 562 MiB for one batch in `retention`, and workers of 256 MiB took 515 MiB for that transaction. | `batch_passes_memory` |
| P30 | A worker of 32 MiB took 250 and 298 MiB in `full_disk`, when it restarted and many rows were deleted. | `restart_on_full_disk_passes_memory` |
| P38, P88, P36 | In a flood, workers of 64 MiB rolled back every few seconds. In two runs the status said `recovering`, and not `overloaded`. In the other, which shared its cores, results still took 4.6 s ten seconds after the flood. | `flood_is_called_recovering` |
| P59 | The status listed a table as stopped, and yet its batches were acknowledged. `118a8af` corrects the status. | `stopped_table_takes_batches` |
| P50 | A script whose leader died during a write kept its `CREATE` without its `DROP`. No row was lost. It still did at `335116b`, in one run of three, and [has been fixed](1240-a-new-leader-kept-a-script-from-being-undone.md). | `dead_leader_halves_script` |
| P38 | The status stayed `healthy` for 2.3 to 2.5 s after the leader had paused. | `healthy_after_leader_pauses` |
| P40, P70 | Just after a change of leader, moving a view to a pool whose workers ran got 400, "has no worker". | `new_leader_denies_pool` |

At `f94361d`, all of these cases are gone, except for `restart_on_full_disk_passes_memory`, which [has been fixed since](1480-a-full-heap-kept-its-free-pages.md).

The audit's three scenarios must fail if their fault does not happen, so the faults were removed in a copy. Without its explosion, `exploding_join` failed. **Without any crash, both `during_replans` still passed**, since they only required that a backfill had been seen.
They now require that the nodes have died, and that the backfill is seen both before and after that. Both then passed as they are, failed without their crashes, and failed when the crash came after the backfill.

| New scenario | What it checks |
| --- | --- |
| `formats` | The same rows come as NDJSON, CSV, Arrow, Parquet, Avro and Debezium's events while nodes and the registry fail, and by a `freshet ingest` that is killed again and again (P11, P13). |
| `large_transactions` | Transactions of 200 MB arrive in one epoch while nodes crash, and so must one that is larger than all workers' memory (P12). |
| `snapshots` | `REPEATABLE READ` transactions read keys, views, expiring rows and their own writes, and cursors are read slowly, while nodes are harmed. Each must see one epoch or fail (P23, P90). |
| `migrations` | Scripts that move rows fail or lose their client, and must lose no row. Batches get stuck in frozen gateways while their table is renamed (P5, P50). |
| `large_snapshots` | Subscribers take snapshots of a view that is larger than their gateway, while a small worker joins and nodes are harmed (P17, P30, P31). |

This check left out P44 (scale), P92 (the tutorial), an upgrade between two different builds in P77, and the rest of the audit.

## The third check

A third checker, who had written none of the code either, repeated the list after the last fixes of that day. The seed is 30517 unless the table says otherwise.
The runs shared their cores with each other and with compilers, and all time limits were judged nevertheless. **No run found a wrong answer, a lost or doubled row, or a message out of order.**

| Checker | Commit | Load | Result |
| --- | --- | --- | --- |
| `check.py`, the first 15 scenarios | `f899fd7` | 39 to 84 | **12 passed.** `retention`, `full_disk` and `slow_worker` failed. |
| the eleven scenarios of `edges.py` and `corners.py` | `f899fd7` | 45 to 76 | All passed. |
| the audit, all 65 scenarios | 29 at `f899fd7`, 36 at `f94361d` | 32 to 110 | **64 passed**, and `busy_backups` failed. 2,715,401 answers were compared. |
| `busy_backups` with seeds 30517 to 30520, to see how often it fails | `f94361d` | about 50 | **Three passed.** Seed 30517 failed again. |
| `busy_backups` with seeds 30517 to 30522, to see whether that is new | `5c90785` | about 30 | **Five passed.** Seed 30519 failed in the same way, over a WebSocket. |
| the outside checker, on Courier's 1,200 views: `chaos`, `slow`, `rebalance`, `crash`, `overload`, and `chaos` with 64 MiB and seed 11743 | `f899fd7` | 33 to 80 | All passed. Results took up to 4.1 s when every process was killed. In `overload`, an acknowledged batch waited 21 s, as in the second check (`costly_rows_outrun_results`). |
| its eight scenarios on Tidewater's 1,200 views | `f899fd7`; `slow`, `overload` and `chaos` at `f94361d` | 41 to 103 | **Seven passed.** `overload` failed, since producers were neither refused nor slowed to half. No acknowledged batch waited over 5.8 s, where 10 s are allowed. |
| that `overload` at three times the rate, as its message advises | `f94361d` | about 50 | Passed. Producers were slowed, and a batch waited up to 9.1 s. |
| 14 tools for PostgreSQL, 19 earlier attacks, and two stalls | `f899fd7` | 45 to 88 | All tools work, and the attacks and stalls are gone. |
| `retention` and `slow_worker`; `migrations` with seed 3102; and with seed 30518 `migrations`, `mayhem`, `tight_memory`, `runaway_views` and the outside checker's `chaos` on Courier | `f94361d` | 47 to 110 | **`slow_worker` failed**, and the others passed. |
| nine cases of the earlier checks | `f94361d` | about 95 | All are gone. In `batch_outgrows_worker` the table is stopped, and in `stopped_table_takes_batches` it no longer is, so these two show little. |

| Promise | What happened | Afterwards |
| --- | --- | --- |
| P18, P25 | In `busy_backups`, whose workers have 32 MiB, a client that polled six live queries got a snapshot in place of a delta, less than a second after its last answer. Its rows were right. | [Fixed](1501-a-live-query-that-stood-still.md). |
| P39 | Over 8 s after a worker had become evenly five times slower, results took up to 2.3 s and 2.1 s, where 2 s are allowed. They had taken up to 1.0 s before. | [Fixed](1522-a-slow-workers-heirs-share-each-epoch.md) (`slow_worker_is_relieved_late`). |
| P30 | A worker of 32 MiB took 272 MiB in `full_disk`. | Fixed (`restart_on_full_disk_passes_memory`). |
| P30 | Workers of 48 MiB took 332 MiB in `retention`, and 296 MiB for its batch of five million rows alone. | Fixed (`joined_batch_passes_memory`). At `f94361d` the scenario passes, and that batch takes 227 MiB. |

This check left out P44 (scale), P92 (the tutorial), an upgrade between two different builds in P77, the other cases, the simulator and the fuzzer. What ran at `f899fd7` was not repeated at `f94361d`, unless the table says so.

## The fourth check

A fourth checker, who had written none of the code under test, repeated the list after the fixes of journal pages 1400 and later. The seed is 41207 unless the table says otherwise.
The runs had four cores, which two to four of them shared, partly with a compiler. All time limits were judged nevertheless. **No run found a wrong answer, a lost or doubled row, or a message out of order.**

| Checker | Commit | Load | Result |
| --- | --- | --- | --- |
| `check.py`, the first 15 scenarios | `9d063b6` | 30 to 68 | **Ten passed.** `statements`, `retention`, `big_epochs`, `slow_worker` and `overload` missed time limits. No answer was wrong. |
| the eleven scenarios of `edges.py` and `corners.py` | `9d063b6` | 41 to 68 | All passed. |
| the audit, all 65 scenarios, with seed 41208 | `9d063b6` with the fix of P74 | about 40 to 100 | **64 passed**, and `flood` failed. 2,495,178 answers were compared. |
| the five new scenarios of `recoveries.py` | the same | 44 to 100 | **Four passed**, two of them after a mistake in the scenario had been corrected. `large_deltas` missed a time limit. |
| the outside checker's `chaos` on Courier's 1,200 views, at 10,000 events a second, and at 5,000 with 64 MiB for each worker | `7fc367d` | not noted | Both passed, with the four cores to themselves. Results took up to 0.7 s when calm and 3.6 s in a fault, and a small worker took 242 MiB. |
| the seven scenarios that had failed, once more with the same seeds, one at a time | `7fc367d` | 44 to 86 | All passed. Both the build and the spare CPU time differ from the first runs, so this does not show which of them mattered. |
| `resumed`, `rewound`, `restore` and `rival_migrations`, with seed 41209 | `7fc367d` | 86 to 102 | All passed. |

| Promise | What happened | Afterwards |
| --- | --- | --- |
| P74 | An original that came back from an outage had higher epochs than its restored copy, so a subscriber who moved to the copy got nothing. | [Fixed](1564-an-original-overtook-its-restored-copy.md) (`original_overtakes_restored_cluster`). |
| P29 | In `flood`, batches were acknowledged 11 s ahead of the results. A `DROP` of other views made the workers begin a slow epoch again. | [A known issue](1565-a-drop-restarts-a-slow-epoch.md) (`drop_restarts_slow_epoch`). The second `flood` passed, but the cause remains. |
| P21 | In `statements`, `retention` and the first draft of `resumed`, both gateways said nothing for 6 to 11 s. | Probably the machine. The last two fell silent at about the same time, and `statements` under a minute before. The kernel logged a snapshot of the virtual machine within about two minutes of that, and the clock jumped. A timer that ran beside all later runs never stood still, and no such silence came again. |
| P21 | In `big_epochs` and `large_deltas`, a subscriber waited up to 3.1 s for a message, where 2 s are allowed. | The checker notes a message when all of it has arrived, and these scenarios have messages of 120 MB. Neither failed on cores of its own. |
| P58, P38 | In `retention`, a view that spins was not stopped within a minute, and results stood still for 136 s. In that draft of `resumed` they did for 72 s. | The limits count CPU time, and three clusters and a compiler shared four cores. Neither came again. [A later review](#a-review-of-large-epochs-for-live-queries-and-of-changed-tests) measured what such a stop takes. |
| P36, P39 | In `slow_worker`, results took up to 5.2 s, and in `overload` 2.6 s after the flood. | The first took 4.2 s before any fault, with three workers at 89 to 97% of their time. On cores of their own, they took 1.7 s and 0.5 s. |

| New scenario | What it checks |
| --- | --- |
| `resumed` | Views over a retention of 2 s are stopped and resumed three times, in two pools, through faults and a blackout. They must lose no row (P60, P61). |
| `rewound` | The store and all caches are put back to an earlier copy, twice. Subscribers from the lost epochs must get a snapshot (P74, P76). |
| `parallel_builds` | Views are backfilled in two pools at once, while one stalls and while nodes are harmed (P50, P68). |
| `large_deltas` | One edit changes three watched views by 40 MB each, while workers join, leave and crash (P18, P20, P31). |
| `rival_migrations` | A script that copies a table may fail, while a rival sends the same migration or removes the originals. One copy of each row must remain (P9, P50). |

Their first drafts had mistakes of their own. `resumed` asked the oracle for rows that it does not keep, and `rewound` judged an answer of the second copy by the first one's batches.
`large_deltas` failed three times for its own reasons: its gateways had 128 MiB, half of the least that is supported, and took 341 MiB; its views changed by over 64 MiB, counting the old rows; and its slow reader was slower than the `progress` messages.
The new scenarios were not run against builds without the fixes. In `rival_migrations`, a rival's `TRUNCATE` never left a result that could be judged.

This check left out P44 (scale), P92 (the tutorial), an upgrade between two different builds in P77, a full store, the cases, the simulator and the fuzzer. No run is of a commit after `7fc367d`.

Beside this check, a reviewer tried [the new Kafka client](1421-a-kafka-client-of-our-own.md) by hand against a stand-in that was built from Apache Kafka's Java classes, with aborted transactions and SCRAM. The stand-in is not in the repository, and that was not repeated.
The review found that [a deposed leader stopped a partition](1560-a-deposed-kafka-leader-stopped-a-partition.md), that [some batches were not read](1561-three-things-that-the-new-kafka-client-did-not-read.md),
and that [a silent broker delayed records](1562-a-silent-broker-delayed-records.md). All are fixed.

## Crashes and hangs

These runs were made by one of the engine's authors.

| What | Commit | Result |
| --- | --- | --- |
| `freshet-sim --mixed 0 --count 10000` | `713c1cbf`, with the fixes of journal pages 1525 and 1526 | All seeds passed, with 1,946,795 epochs and 6,263,658 checked readings, on up to nine workers. |
| `freshet-sim --mixed 10000 --count 1000` | `3ee780b4` | All seeds passed. |
| The first 35 cases of the class `hang` | `81f4956d`, with the fixes of pages 1521 to 1524 | All are gone. |

[Journal 1526](1526-a-leaver-in-a-shortage-and-a-move-that-was-not-reported.md) says what became of the observations that had no case.

## What the review of delivery had left out

The review of subscribers and clients had only read some parts, and suspected two bugs. They were tried afterwards, mostly by hand.

| What | How it was tried | Result |
| --- | --- | --- |
| The framing of SSE and WebSocket | Rows with line breaks, `data:` and `id:`, a row of 360 kB whose characters span frames, and a ping that came a byte at a time | All arrived as they were sent. |
| The pacer under a crowd | 8,000 subscribers of one gateway of 256 MiB: idle, under load, and with the only worker paused | The longest silence was 0.81 s, and the gateway took 169 MiB. |
| The React hook | `crates/freshet/tests/it/scripts/hooks.mjs`, and a second reading | Nothing was found. |
| Subscribers across a restore | The scenario `restore` of `check.py`, in the checks above | Nothing was found. |
| A new gateway, and a pool that lags by 2,000 epochs | `new_gateway_misses_lagging_pool` | It was a bug, and [has been fixed](1084-gateways-know-the-epochs-of-lagging-pools.md). |
| An answer of over 1 GiB from one worker | Only by reading | Changes come in pages, and a larger page of rows than half a gateway's `--memory` [is refused](1503-a-wide-row-is-sent-in-pieces.md). A row of over 1 GiB on a gateway of over 2 GiB was not tried. |

A true disagreement between two pools can't be provoked from outside. Only the tests of `delivery` cover it.

## Stops that keep a view's state, and what the review of the store had left out

A reviewer who had not written [the keeping of a stopped view's state](1400-a-stop-keeps-the-views-state.md) tried to break it with real processes, mostly by scripts that are not in the repository.

| What | How it was tried | Result |
| --- | --- | --- |
| Stops among faults | About 16 views of 25 shapes, over a retention of 1 s, were stopped in groups and resumed, and compared with one-off queries on a cluster without a retention. Meanwhile nodes were killed, joined and left, backups were restored, tables were altered and the collector ran. Some runs spilled to disk or used two pools. | All answers were right. |
| `RESUME` beside other DDL | 31 requests that also replace, truncate, rename, move, index or drop something, or fail | Each gave the right rows or was refused. |
| A source with a watermark | A resumed view was moved to a pool that had to backfill that source. | It was a bug, and [has been fixed](1466-a-resumed-view-met-old-rows.md). |
| [`RESUME CASCADE`](1405-a-view-that-only-some-pools-have-stopped.md) | The same runs, with each view in one pool, the other or both, while one pool passed its `max_lag` again and again | All answers were right. |
| A stop for a full disk | A join over a retention filled its worker's disk, and was resumed both without more room and with it. | It was stopped again without room, and had every row with it. The view that shared its join went on. |
| A store that kept input has filled | The stopped view was dropped, or resumed. | Either gave the room back within 95 s, and the resumed view had every row. With ample room, up to 8 KiB of a dropped view stay for each vnode until it is next saved whole, whether or not the view was stopped. |
| An upgrade between two builds | `scripts/bench-upgrade` at 10,000 events a second, from `7ae92e8` to the build that `scripts/build-next-version` makes of it. Also the runs with `RESUME CASCADE`, in which each node restarted as either build, and the format was raised while views were stopped. | All answers were right. Once, `freshet upgrade` refused just after the last node had been replaced, and said that some node was still old. That was a bug, and [has been fixed](1467-an-upgrade-trusted-a-stale-status.md). |
| Writes and `SUBSCRIBE` cursors under policies | Three tenants updated their rows through asyncpg, and followed them with cursors of psycopg and asyncpg, through 41 crashes and pauses. | No hidden row was shown or changed, no answered statement was lost, and every epoch was whole. |
| One `--cache` for many workers | In those runs, six workers of two clusters spilled into one directory. | All answers were right, and no worker reported a damaged file. |
| A store of an earlier revision of the format | Every role, `backup`, `restore` and `upgrade` were run on one, and on a backup that `a7358e0` has among its tests. | Each refused it with a message that says why, and changed no byte. The older build then went on. |

A second reviewer then aimed at the fixes that followed, again with real processes and with scripts that are not in the repository.

| What | How it was tried | Result |
| --- | --- | --- |
| Kept views across replans | Five runs as in the first row above, with a build that replans by random statistics whenever it can. Views that can be replanned fed the stopped ones, read them and had subqueries in common with them. There were 268 replans, and 53 cancellations. | All answers were right. |
| [`RESUME` with a move](1466-a-resumed-view-met-old-rows.md) | 16 ways to order, split or fail the requests for a view that computes `lag` over a source with a watermark, some while the gateway or the new pool's worker was killed or paused | Each was refused or gave the right rows. |
| [Damage to what is kept](1404-a-damaged-kept-checkpoint.md) | The checkpoint, the catalog or the input was overwritten before `RESUME`. Then it was repaired, or the view was dropped or replaced, or its table was dropped. | No answer was wrong, and a repair brought back every row. `CREATE OR REPLACE` waits behind a `RESUME` that waits. A `DROP` does not end the wait if the request resumed another view too, which is [a known issue](1468-a-damaged-batch-outlasts-its-view.md). |
| [A full store](1549-own-checkpoints-took-the-room-for-a-sweep.md) whose waste is in a kept checkpoint | A large view was dropped with 16 MiB free, while a small one stayed stopped for up to four minutes. | The sweep freed nothing, and took the free room down to 2.2 MiB. Dropping or resuming the stopped view still gave the room back within a minute, and the resumed view had every row. |
| The removal of [the exception for a full disk](1403-a-shared-join-gives-back-its-disk.md) | By reading, and with two new tests | It loses no rows. Such a view now needs a `RESUME` where its producers used to wait. |
| `TRUNCATE` among random faults | 15 of them without a retention, each with a crash, a join or a leave, among stops and replans | All answers were right. |
| The switch between hubs and the grid | 36 workers at five addresses, with a build whose thresholds are low. The traffic was judged to have changed 13 times, and four workers were killed. | All answers were right. |

Starvation among producers, and the disk of a cancelled replan, were not tried.

## The SQL, after its corrections

To show that the fuzzer can find the classes of bug that it had missed, each was put back for a moment. Every run began at seed 15,000,000, and the seeds below give no finding without the bug.

| The bug that was put back | Command | Found at seed |
| --- | --- | --- |
| The copies of a relation break ties differently | `idioms` | 15,000,007 |
| An interval that is a key loses its months | `idioms`, `queries` | 15,000,000 and 15,000,001 |
| `TRY` over a `NOT NULL` column is never NULL | `idioms` | 15,000,014 |
| A `timestamp` beside a `timestamptz` is read in UTC | `sessions` | 15,000,002 |
| A number as a parameter is a text | `sessions` | 15,000,215 |
| `substr` takes its parameter for a pattern | `sessions` | 15,000,158 |

`queries` alone found neither the first nor the third in about 2,300 queries. At seed 15,000,090 it reports a missed failure, with or without those bugs: PostgreSQL overflows in a row that the `WHERE` excludes, and Freshet does not compute that row. That is [a documented difference](../docs/reference/sql-differences.md#errors).

These runs are of `ee486460`, with seeds that had not been used. **The 107,055 queries and 250,889 calls showed no difference from PostgreSQL.** PostgreSQL refused or could not run about 4% of those of `queries`.

| Command | First seed | Size | Result |
| --- | --- | --- | --- |
| `queries` | 17,000,000 | 76,169 queries | No finding. |
| `idioms` | 17,100,000 | 21,867 queries | No finding. |
| `dashboards` | 17,200,000 | 9,019 queries | No finding. |
| `sessions` | 17,300,000 | 87,401 calls, 38,758 with a parameter | No finding. |
| `expressions` | 17,600,000 | 163,488 calls | No finding. |
| `decoders` | 17,900,000 | 6.7 million inputs | One Avro datum took 42 s, at a low priority on crowded cores. Alone, its seed 17,905,959 takes 1.5 s, nearly all in the kernel. |
| `answers`, with three rounds | 18,000,000 | the five workloads, about 4,300 views | `payments` differed, since the fuzzer sent a round as two batches, and the second was late. With that corrected, all agree. Three views passed a time limit, and agreed on a tenth of the rows. |

With that binary, the 14 tools for PostgreSQL work, and the 56 earlier cases of wrong answers are gone.
Beside the fuzzer, 330 statements that were written by hand found [four more bugs](1445-orders-and-lists-that-differed.md), which `ee486460` fixes. So rare syntax is likely to hold others.

## New kinds of hang, and the fixes of overload and slow workers

A reviewer who had not written [1521](1521-acknowledgements-keep-the-workers-pace.md) to [1524](1524-a-replan-that-is-stopped-too-late.md) tried to break them with real processes, and looked for new ways to crash or stall a node. Most scripts are not in the repository.

| What | How it was tried | Result |
| --- | --- | --- |
| Acknowledgements in a flood | 24 producers flooded two workers beside contended `UPDATE`s and scripts, in calm, with a worker killed, and with the leader killed or stopped. | All counts were exact, and acknowledgements were at most 2.5 s ahead. An `UPDATE` took up to 12 s. |
| Slow workers | One, three and all of four workers ran a fifth of the time, also beside a crash, a join and a leave. The load was light. | Results were at most 0.5 s late, and relieved workers got their vnodes back. |
| Dead pools | A query waited while its view was moved, replicated, replaced or dropped, with the pool killed, paused or unable to read the store. | The last was a bug, and [has been fixed](1511-a-query-waited-for-a-stuck-pool.md). |
| Replans | Only both `during_replans` were run. A stop in a replan's last epochs was not provoked. | They passed. |
| One sick node | Each kind of thread of a worker was stopped in turn, and so were a leader's threads for the store. A worker was restarted every second. A node of each role lost its open files. | A stuck [engine](1508-an-engine-that-is-stuck-between-jobs.md) and a stuck [thread for lookups](1512-a-stuck-thread-for-lookups.md) were bugs, and have been fixed. The threads for the cache and the swap file had no work in this trial. |
| States without a way out | A gateway was paused in a script and in contended writes, and a joiner in the middle of its move. | Others went on within 8 s. |
| Nodes that die | A blocked log, a limit on the size of files, and 3,000 unfinished handshakes each at a coordinator and a worker | The first two were bugs, and [have been fixed](1509-a-blocked-log-and-a-limit-on-files.md). |
| Commands that never end | Five commands met a paused gateway. A gateway with stuck clients got SIGTERM, and so did a worker whose leader, heir or store was away. | All ended, but for the worker without a store, which [has been fixed](1510-a-leave-without-the-store.md). |

## A review of the fixes to SQL, the store, sources and security

A reviewer who had written none of them tried to break the fixes of journal pages 1422 to 1465 and 1540 to 1545, with real processes and with PostgreSQL 15 as the oracle. The scripts are not in the repository.

| What | How it was tried | Result |
| --- | --- | --- |
| Regular expressions | 8,000 random ones with lazy and counted repetitions, on ten texts each, and 48 by hand | [The edges of words](1552-a-word-went-on-after-a-mark.md) have been fixed. One random expression differed, and so did the case of a few letters, which is a known issue. Some patterns that PostgreSQL refuses are accepted. |
| `char(n)`, declared places, roots, types, time zones, lists and orders | About 190 statements, most of them also as views | [Three bugs](1547-a-char-among-other-texts.md) and [two more](1550-two-more-lists-and-orders.md) have been fixed. The padding of mixed lengths is a known issue. |
| Errors of rows that nobody asks for | 549 random subqueries, nested up to ten deep | No row was wrong. Three failed where PostgreSQL did not, each for a row that was asked for. |
| Gaps in the epochs' numbers | Snapshots of the disk were put back in both orders, and under running nodes. A subscriber resumed through blackouts. | The numbers could go back, which [has been fixed](1546-numbers-went-back-with-a-newer-snapshot.md). |
| A full store | Views filled it and were dropped, beside a producer, while nodes were killed and lost their caches | No row was lost. The cluster's own checkpoints could keep it full for good, which [has been fixed](1549-own-checkpoints-took-the-room-for-a-sweep.md). |
| Statements on keys that are rounded or cut | 293 `UPDATE`s and `ON CONFLICT`s spelled one key in many ways, through eight crashes | Each that was answered counted once. |
| Tables that follow PostgreSQL | 2,600 transactions, with `PREPARE`, savepoints, origins, messages, large values and DDL, through 24 crashes; keys of narrower types | The tables agreed. [Keys could merge](1548-declared-places-merged-keys.md), which has been fixed. |
| Joined and damaged inputs | 25 bodies of Arrow, Parquet, NDJSON, CSV and gzip | [A carriage return split a row](1551-a-stray-return-split-a-csv-row.md), which has been fixed. |
| Conflicts under a policy | Ten kinds of read and write in a snapshot, for a hidden key and an absent one | The reader could not tell them apart. |
| Small requests that expand | 21 patterns, paddings and powers from a weak token, as queries and live queries | Each was answered, refused or timed out, and a gateway of 256 MiB stayed below 215 MiB. |
| Avro schemas | Eleven, with huge scales, sizes, unions, enums, aliases and cycles | [Aliases aborted a gateway](1553-aliases-of-an-avro-type.md), which has been fixed. |
| Strangers' sockets | 5,000 from up to 3,000 addresses, on both ports, beside handshakes that succeed, and at `--max-connections` | [The last held up all others](1554-strangers-took-all-places.md), which has been fixed. |
| Turns | Six tokens ran 40 slow queries each, and were then revoked | A seventh was answered, and the work ended with the tokens. |
| Undoing a script | Another client deleted, overwrote, dropped or added to a copy's original, and the script's gateway or all nodes were killed | The copy stayed whenever it was the last, in eight runs. |

The fixes of the log's markers, of hung disks, of revoked readers and of bad records under a policy were only read.

## A review of that review's fixes

Another reviewer attacked the fixes of journal pages 1546 to 1548 and 1550 to 1554, and ran the same inputs on a build from before them. The scripts are not in the repository.

| What | How it was tried | Result |
| --- | --- | --- |
| Debezium's keys | Two events with nearly the same key, for six types | Rows were lost. [Rounded and cut keys have been fixed](1580-declared-places-merged-debeziums-keys.md), and texts that are spelled differently are a known issue. |
| Keys from PostgreSQL | 27 pairs of types, with padding, arrays and NaN, were copied and updated | Both builds followed the same 25, and refused `infinity` and `interval(1)`. |
| Line breaks in CSV | 45 texts, as batches and through `freshet ingest` | Two harmless mixtures had come to be refused, which [has been fixed](1581-harmless-line-breaks-were-refused.md). |
| Lists, padding, `DISTINCT ON` and the edges of words | 303 statements, compared with PostgreSQL | [One answer](1582-a-char-missed-a-listed-subquery.md) was wrong, which has been fixed. 26 lists begin with a subquery, which is refused as documented. One double `ORDER BY` that PostgreSQL refuses is accepted. |
| Avro's aliases | Aliases of a record, a field and an enum, a field named `aliases`, and a reference to an alias | Both builds read the same. The earlier one refused the reference too. |
| Idle connections | Clients that were idle for 2.5 s held 75% to 99% of `--max-connections` | None was closed up to 97.5%. At 99%, half to nearly all were, though nobody waited. That is [the fix's cost](1554-strangers-took-all-places.md). |

The fix of [1546](1546-numbers-went-back-with-a-newer-snapshot.md) changed the test `original_overtakes_restored_cluster`, and made it less strict: it still passed when the restore's own gap was taken out.
`a_restore_leaves_a_gap_before_any_coordinator_starts` has the earlier assertion. That no longer holds for a cluster that has run for over 100 days without a gap.
There the restored epoch's number can be below the original's, and only the epochs after it are above. The original's numbers still fall into a gap.

## Large epochs, and a backfill for each pool

A reviewer who had written none of them attacked the fixes of [1480](1480-a-full-heap-kept-its-free-pages.md) to [1484](1484-a-large-group-is-sorted-in-runs.md) and of [1520](1520-a-backfill-for-each-pool.md), with real processes and scripts that are not in the repository.

Windows, top-Ns, ordered aggregates and joins got epochs of 60 to 150 MB, of inserts, updates and deletes, on workers of 32 MiB with 1 to 32 threads, which were killed or paused in the middle. Every answer was right.
With one key or ten, the workers stayed under 217 MiB. With 100,000 keys and 32 threads, one took 1.3 GiB, which [has been fixed](1408-threads-that-flush-while-they-swap.md), and so has [the needless stop](1409-a-view-was-stopped-just-before-its-relief.md) that followed. The faults of the swap file's disk were only rerun by their cases.

Four clients created, moved, replaced and dropped 73 views in three pools through 24 crashes and pauses, and every message agreed with a standing view of the same query.
A view over a retention was built in two pools, of which one stood still until the rows had expired, and then woke, crashed or passed its `max_lag`. It had all its rows each time.
A view of a table's late rows kept a script from being undone, which [has been fixed](1407-a-view-of-late-rows-halved-a-script.md).

The same reviewer let pools pass their `max_lag` twenty times under seven views that read each other, and resumed them with `RESUME CASCADE`, which is that reviewer's own, while nodes were killed. No row was lost.
Nor was one when workers were killed while a shared join deleted rows for a full disk, or when a stopped view was resumed in another pool because its own had died.

## What the reviews of security and sources had left out

[Journal 1107](1107-what-the-security-review-had-left-out.md) has the first attempt at each item of security. This table has the outcome.

| What | How it was tried | Result |
| --- | --- | --- |
| A wide `to_char`, 9,000 idle connections, 60,000 sort keys, a scan that betrays hidden rows | With real processes | All were bugs, and have been fixed. |
| Hostile PostgreSQL servers, brokers and registries | Stand-ins, and a relay that damaged a real replication stream in fourteen ways | Each had bugs, which [1421](1421-a-kafka-client-of-our-own.md), [1422](1422-a-damaged-replication-stream.md) and [1423](1423-hostile-avro-schemas.md) fix. |
| The clients' TLS, and pages on a public origin | Bad certificates against the Rust and Python clients, and Chromium | A redirect and other names for loopback were bugs, and have been fixed. |
| Tables of bad records | `bad_records_escape_policy` | It was a bug, and [has been fixed](1428-bad-records-escaped-a-policy.md). |
| Writes under a policy, and former names | 15 forms of write, and resuming after a rename | No hidden value showed. |
| A JWT that expires | During 16 kinds of stream, request and PostgreSQL statement, and during large messages | All ended but the messages, which [has been fixed](1427-a-revoked-token-kept-reading.md). A wait for `min_epoch` gets its 401 only when it is over. |
| Damaged input | The decoders' fuzzer, for 5 minutes each in 2.4 GiB of address space, from seed 29,000,000 | It found nothing in 1.4 million inputs of Parquet, 3.6 million of Arrow, also nested, and 4.9 million of Avro. |
| Keys that round to one value, NaN and zones inside JSON, a dropped publication | By the tests that those pages name | All were bugs, which [0647](0647-values-that-changed-on-the-way.md), [0842](0842-values-inside-json.md) and [0645](0645-partitions-and-keys-in-postgresql.md) fix. |
| Aborted transactions, SASL, TLS and Debezium | [By hand](../docs/how-to/kafka.md#limits), with stand-ins for a broker and with the real connector | Apache Kafka's own broker has still not been tried. |
| `freshet ingest` from S3 | An S3 server, and a stand-in whose object is replaced | A replaced object was spliced, which [has been fixed](1429-an-object-was-replaced-during-a-load.md). |
| PostgreSQL 18.6 | The 28 tests of `replication` | 26 pass. One needs TLS, which that build lacks. The other expects a dropped publication to be a problem, where the tables are now copied again and are right. |

A reviewer who had not written them also tried [wide rows](1503-a-wide-row-is-sent-in-pieces.md), [deferred deltas](1505-a-delta-one-view-at-a-time.md), [changes on disk](1506-recent-changes-on-a-small-workers-disk.md) and [live queries in parts](1507-a-live-query-takes-a-large-epoch-in-parts.md), by a script that is not in the repository.
Subscribers and pollers with filters, policies and live queries followed batches of up to 29 MB and rows of up to 5 MB, and resumed on gateways of 256 MiB, in some runs while nodes were killed and paused.
In over 10,000 comparisons with a model, no row was wrong, doubled, missing or hidden. But live queries stood still, which [has been fixed](1430-live-queries-wait-for-memory.md), and a gateway passed its memory, which is a known issue.

## Late replans, narrower joins, stuck lookups and the last fixes of SQL

A reviewer who had written none of these fixes tried to break them with real processes, by scripts that are not in the repository.

| What | How it was tried | Result |
| --- | --- | --- |
| [The narrower join after a `DROP`](1525-a-drop-stopped-the-view-that-was-left.md) | 95 such backfills ran in one pool or two, beside views over a retention of 1 s. During or just after them, a worker, a gateway, both coordinators or all nodes were killed, or a worker was paused. Then a view was created, replaced, indexed or moved, or a table was altered. | All 875 answers were right, and every backfill ended. 21 were cancelled, and no statement took over 2 s. |
| A stop around that backfill | Its pool was killed up to 3 s after the `DROP`, and passed its `max_lag`. The view was resumed with a reader over a retention. | The reader had every row in all six runs. |
| [A limit that is passed late in a replan](1524-a-replan-that-is-stopped-too-late.md) | Two views were replanned together, and new input made one run away. In 15 runs, six of them with the replan still running, nothing, a worker or the leader was killed. | Only the runaway was stopped, and every replan ended. The runs can't show that a stop met the very last step. |
| [A stuck thread for lookups](1512-a-stuck-thread-for-lookups.md) | 16 readers looked keys up under steady writes, also while the leader and another worker were killed. | No answer was stale, but some never came. That [has been fixed](1514-a-stuck-lookup-lost-its-epoch.md). |
| [Deep subqueries](1444-deep-subqueries-have-room-for-their-errors.md), and [orders and lists](1445-orders-and-lists-that-differed.md) | 927 one-off queries were compared with PostgreSQL 15. | Ties, orders, clauses after parentheses and 28 levels of subqueries agreed. Two kinds of list did not, and [have been fixed](1513-more-lists-with-a-real.md). About 80 queries were refused with an error, mostly for rows as values, `ORDER BY .. USING`, and a list after `IN` that begins with a subquery. |

[1526](1526-a-leaver-in-a-shortage-and-a-move-that-was-not-reported.md) was only read.

## A review of large epochs for live queries, and of changed tests

A reviewer who had written none of it tried the following with real processes, by scripts that are not in the repository, and [restored two tests](1566-two-tests-that-had-become-less-strict.md).

| What | How it was tried | Result |
| --- | --- | --- |
| [An epoch in parts](1507-a-live-query-takes-a-large-epoch-in-parts.md) | Eleven live queries, each over a table, a keyed view and a view with duplicates, were compared with one-off queries after epochs of several megabytes. Those wrote keys twice, rewrote or deleted all rows, added a column, or met a worker's crash. | All 448 results were right on a gateway of 2 GiB. On one of 256 MiB, 282 were right, some queries were ended as too costly, and then all stood still for over two minutes. |
| That standstill | Eight queries selected 3 MB each from four views that one epoch changed by 56 MB each. | Seven stood still. With [the fix](1430-live-queries-wait-for-memory.md), which came from another review, all got a delta. The longer run was not repeated with it. |
| [A blocked log](1509-a-blocked-log-and-a-limit-on-files.md) and [a leave without the store](1510-a-leave-without-the-store.md) | Every node logged to a full pipe. Two of three workers left while the store was away, and a third just as it came back. | The two were gone after 16 s, every node exited with 0, and no acknowledged row was lost. |
| The stall of 136 s in `retention` | The scenario was run again with its seed, and the workers' CPU time was measured. | The stop took 31 s, and 21 s of one thread's CPU time. That is what [a trial](../docs/explanation/stops.md) allows for one edit of about 18,000 stored rows. The run that stalled also had a crash and shared cores, which would explain it, but its logs are gone. Even on free cores, such a stop takes about 20 s. |

Journal pages 1405, 1407, 1408, 1508 and 1511 were only read. Since 1406, three runaways in one epoch take 5 s of CPU time to find, where they took 4 s.

## Scripts, swapping threads and runaways, once more

Another reviewer attacked the fixes of [1406](1406-one-runaway-costs-no-neighbour.md) to [1409](1409-a-view-was-stopped-just-before-its-relief.md), with real processes and scripts that are not in the repository. Most of these ran once.

| Fix | What was tried | Result |
| --- | --- | --- |
| 1406 | A `DROP` of an unrelated view, just after a runaway was stopped beside a slow view | The slow view was stopped, [for its time](1411-a-drop-counted-as-a-runaway.md) or [for what it shared](1412-a-drop-in-a-replay-stopped-a-sharer.md). The first has been fixed, and the second is a known issue. |
| 1407 | Beside a waiting script, views that read its table's late rows through a view and a subquery, and three statements that imply a name which it had freed | The views waited. [The names halved the script](1410-an-implied-name-halved-a-script.md), which has been fixed. |
| 1408, 1409 | The worker of 32 MiB and 32 threads was killed before its checkpoint of the large epoch, and again after it | It stayed under 218 MiB, the answers were right, and no view was stopped. |
| 1409 | A view filled the disk while another table was updated all the time | That view alone was stopped. |

The case `hung_disk` failed once, on crowded cores and with a build from before these fixes: results were 68 s late. We found no logs of it, and the cause is unknown.
The case looks about 45 s after the disk fails, so that backlog began before the failure. [1508](1508-an-engine-that-is-stuck-between-jobs.md) is not shown to explain it, since it needs a thread that is stopped from outside.
The case passed in five other runs. The worker was also relieved within 10 s when its disk hung under larger batches, and in two runs in which it was paused for 1.3 s every four seconds.

## The fourth check, repeated after the last fixes

The fourth checker's runs were repeated on `7723435` with the new seed 52711, side by side on an otherwise idle machine. **No run found a wrong answer, a lost or doubled row, or a message out of order.**

| Checker | Result |
| --- | --- |
| `check.py`, all 31 scenarios | All passed. |
| the audit, all 65 scenarios | All passed. 2,699,620 answers were compared. |
| the outside checker's `chaos` on Courier, at 10,000 events a second | Passed. |
| the same at 5,000, with 64 MiB for each worker | **Failed**, since results took up to 6 s when calm and 15 s after a kill (P36, P37). It failed again without the other checks beside it, and passed with seed 11743. This is [a known issue](1603-a-small-worker-falls-behind.md). |
| the 234 cases that were found at `c444caf` | All are gone. |
