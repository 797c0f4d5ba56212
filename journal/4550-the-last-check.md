# 4550: The last check

Someone who wrote none of the code ran the checks that CI leaves out. **No run found a lost row or a wrong answer that was not known.** They found a hang, a thread for each write, and four smaller bugs. Most of the audit and of the promise check did not fit into the time.

## The conditions

All runs shared six cores, with up to eight cases at once. The machine had a load average of 13 to 460, and its host took a median of 26% of those cores' time, and up to 51%. One sample of `fsync` had a median of 0.6 s, so most stores were in memory-backed folders.
**So these runs say little about limits of time, and the cases have still not run on idle cores.**

There were three builds, none with link-time optimization. *A* is `82755565`. *B* is A with the fixes to policies and the store that were then in progress, among them [4501](4501-a-thread-for-each-entry-of-the-log.md). *C* is A with the fixes that became `bfb013e9`. Neither B nor C is a commit, and **nothing here ran on the last commit**.

## The runs

| Command | Build | Outcome |
| --- | --- | --- |
| The outside review's 121 cases of `f4be3051` | A | 120 are gone. `resumed_subscriber_misses_rows` could not run. |
| The outside checker's upgrade of Courier, from `f4be3051` with seed 84551 and from `ee39a249` with 84552 | A | All 1,200 views were right in both. |
| Its `chaos` on all of Courier's views, at 5,000 events a second with seed 84553 | A | **It failed on time.** Every answer was right. The p99 of freshness was 5.8 s when calm, 16 s after the leader was killed and 9.5 s after two workers were. Two gaps between messages were too long, the first 2.6 s. The log shows workers that did not get to run. It was not repeated. |
| `audit/cases/run rest`, one case at a time | A for 162, B for 117 | 255 of 279 are gone, four known issues stand, and 20 others failed. |
| `audit/run --seed 84554` | B | All eleven passed: `mayhem`, `during_moves`, `during_recovery`, `during_builds`, `moving_views`, `replicas`, `replaced_views`, `replaced_in_pools`, `altered_tables`, `expiring_build` and `runaway_views`. |
| `audit/promises/check.py --seed 84555 --max-load=-1` | B | `shown_alerts`, `forks` and `swapped_schemas` passed. `stopped_table` and `skipping_forks` could not be played to their ends, and had no breach until then. |
| `audit/cases/soak.py --minutes 45` | C | It passed, but the gateways still grew slowly. |

The upgrades and `chaos` were first started without their Python packages, and ended before any node ran.

## The bugs

| Case | What happened |
| --- | --- |
| `fault_between_steps_changes_answer` | Results stood still for 180 s, on A and on B. B's log showed the hang of [4601](4601-a-worker-was-put-out-and-taken-back-at-once.md). The case was not run on its fix. |
| `dead_pool_holds_build`, `slow_listing_ends_retention`, `large_epoch_outgrows_gateway`, `new_leader_ends_checkpoints` | They ran out of time on A, where a log entry took up to 2 s even in memory. We first blamed the disk. A profile then showed the coordinator starting threads ([4501](4501-a-thread-for-each-entry-of-the-log.md)). Each passed once on a copy of A in which only that constant was changed, but the machine was calmer then too. |
| `big_epoch_in_busy_fork_forces_snapshot` | It stood on A, and so did two of three repeats that printed its messages. The snapshot has the right number of rows. In those two the fork seems to have computed the large epoch alone, and in the third as part of a run. The cause was not found. **Open.** |
| `resting_kernel_keeps_expired_columns` | It stood on B, and passed on A among the 121. Rows that are sent on both sides of a minute's start repeat it, and rows within one minute do not. `review_rest` asks for due work only once a minute, so the cluster rested 3 s after the second erasure. The worker's state shrinks only some 20 s of epochs after one. Asking at each review should mend it. **Open.** |
| `slow_workers_restart_large_epoch` | It stood on A and on B. The epoch keeps its steps, but the team shrinks to one worker, which is soon slow too. **Open.** |
| `slow_worker_is_relieved_late` | It stood twice on B. Beside other cases results took up to 10.1 s. Beside only the soak they took 2.7 and 3.0 s, where P39 allows 2 s, while the host took about 15%. **Open.** |

## The other failures

| Check | Why | Afterwards |
| --- | --- | --- |
| `resumed_subscriber_misses_rows`, in both copies | A query of its set-up waits 30 s for a fork that took 44 s. | It now waits 200 s, and passed on A and on B. All twelve subscribers of the run on A got snapshots. |
| `drop_leaves_store_full`, `drop_frees_nothing_without_reserve`, `drop_frees_nothing_on_full_disk` | On slow cores their views were forked off, so the disk was filled before their state was in it, and a drop had nothing to free. `f4be3051` did the same. | They now wait for that state, and passed on A. |
| `slow_store_delays_leader` | The simulator was not beside the binary. | It passed with A's. |
| `hung_swap_file`, `trial_keeps_killing_workers` | They ran out of time on A. Log entries took up to 3 s, and the second got through only three of its deaths. | Each passed once on B. |
| `swapping_runaway_holds_up_pool` | A view waited 4.1 s, where 2 s are allowed, on full cores. | It passed beside the soak and at most one other case. |
| `firewalled_joiners_stall_cluster` | Its 48 workers shared the six cores with other cases, and results were late for just over the allowed quarter of the time. | It was not repeated. |
| `edit_of_ten_million_passes_memory` | The worker kept to its memory, but the edit was not done in time. A batch of a quarter of its rows took 25 s. | It was not repeated. |
| `unrepeatable_epoch_is_netted`, a known issue | An assertion of its set-up failed after 181 s. | It was not traced. |
| The scenario `stopped_table` | A `RESUME` of a view had no answer in 90 s, while the status was `overloaded`. | It passed with the same seed and fewer neighbours. |
| The scenario `skipping_forks` | It waits 10 s for a sign that a fork has skipped an epoch, and that fork was 12 s behind. That is probably why it saw none. | It was not repeated. |

## The soak

No node died, and the cluster was healthy at the end. In the part of the log that we read, a fork kept its steps through drops of other tables. The load got through only two rounds a second, of a possible ten. These are the medians of the four quarters, in MiB:

| | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| The coordinators | 27 and 26 | 33 and 30 | 30 and 32 | 32 and 31 |
| The gateways | 50 and 31 | 82 and 42 | 92 and 48 | 98 and 56 |
| The workers | 187 and 200 | 179 and 202 | 209 and 217 | 207 and 212 |
| The state in the store | 25 | 41 | 50 | 51 |

The coordinators, the workers and the state levelled off, although the report of five minutes earlier had one worker growing. The gateways still gained about half a MiB a minute, which is within the soak's allowance. The catalogs grew by 1 MiB a quarter, probably by their list of dropped views, which ends at 10,000.
C's idle threads still end after 50 ms, so **the soak has not run with the change of 4501**, which may cost memory.

## What was not run

- Eight cases of `workers.py`: `swapping_worker_is_given_up`, `ingest_passes_memory`, `replay_holds_up_all`, `culprits_one_by_one`, `chance_deaths_stop_wide_view`, `takeover_stops_table`, `large_batch_stops_flooded_view` and `large_batch_stops_flooded_view_that_spins_in_several_stages`.
- 47 of the audit's 58 scenarios outside CI, and all but five of the promise check's, among them those of teams and twins.
