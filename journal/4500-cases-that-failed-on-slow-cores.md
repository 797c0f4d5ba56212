# 4500: Cases that failed on slow cores

**Found by.** A run of CI that took 45 minutes and failed among the cases. Its output was cut off, so that case is unknown. The group `ci` was then run with 12 to 16 cases at once on eight shared cores, and each wait's time was compared with its limit.

**A bucket without ranges.** `slow_bucket_stalls_parquet_sink` failed once in an ordinary run, and in four of five runs on busy cores. A gateway that can't renew a sink's lease for 3 s begins again. It then either repeats the upload of 64 s, which the case's 100 s did not allow, or reads the footer of the file that has arrived, which the case's bucket could not serve. The bucket now serves ranges, and the case waits for `PATIENCE`. The 100 s had also ruled out a download of the whole file, so the case now counts those bytes.

**Limits that the work nearly reached.** The bugs of these cases were a wait for ever, a stop or too much memory. They now wait for `PATIENCE`, which is 400 s.

| Case | Its limit was | It took, in all, in two runs that passed |
| --- | --- | --- |
| `relayed_rows_outgrow_gateway` | 120 s | 71 and 137 s |
| `avro_record_outgrows_memory` | 120 s | 57 and 99 s |
| `clients_never_finish_on_slow_link` | 110 s | 95 and 113 s |
| `fan_out_stops_view` | 90 s | up to 49 s |
| `chance_deaths_stop_view` | 90 s | up to 80 s |

So do `costly_step_stops_view`, `sharer_of_dear_join`, `delta_of_forked_view_lacks_rows` and the restart in `history_outgrows_coordinator`. The slow link no longer adds up the lateness of its sleeps.

**Other clocks.** `edit_during_replan_wedges` stood on starved cores, since results stood still for 25 s. Its 20 s are now a worker's CPU time, and a replan that does not end now fails it, where it used to pass after 90 s. `gateway_behind_at_start_loses_rows` doubles its lifetime and its downtime if it is outrun. `old_leader_deletes_new_cluster` needed each of 700 batches to be acknowledged within 3 s. The rig's `status()` gave up after 3 s, which raised a `KeyError` or read as "no forks", and now has the usual 30 s. Thirty-five waits of a case's set-up have 60 s in place of 10 to 20, and so have five waits for a result that the bug never gives.

**A verdict that left out a right answer.** `reply_names_later_epoch_than_its_rows` stood once on starved cores. A reply whose commit can't be read within 2 s [disowns its epoch](3951-a-reply-disowns-an-epoch-whose-rows-it-lacks.md), and the case took that for the bug. It now demands a snapshot for each reply that differs from its epoch, and also fails if a subscriber lacks a row. With a worker paused ten times, 8 of 30 replies differed, and all were disowned. It still stands on f4be3051.

**The tests of `serve`.** They unwrapped a client's `status()`, which gives up after 3 s. With its process paused for 4 s at a time, `postgres::snapshot_loses_expired_rows` failed in 2 of 12 runs, both times there. They now ask without a limit.

**Set apart.** These judge a time, or take minutes.

| Case | Why | What guards its bug in CI |
| --- | --- | --- |
| `large_batch_stops_costly_view` | It computes for 186 to 284 s, and has 400 s. | `a_batch_of_costly_rows_stops_no_view_over_a_retention`, `series_step_stops_view` |
| `long_outage_wedges_cluster` | It took 367 to 592 s, and a case has 600 s. In the slower runs it did not reach its 16,384 epochs, and passed all the same. | The test of that name in the coordinator |
| `slow_updates_starve_each_other` | It measures the machine once, and its statements then have 60 s. They took 23 and 56 s. | Two tests of that name |
| `statement_threads_outgrow_gateway` | A query beside 256 others has 2 s, and took 0.6 to 2.1 s. | The test of that name in `serve` |
| `strangers_delay_tls_connections` | A connection has 4 s, and took 1.0 to 1.4 s. | The test of that name in the gateway |

**The run.** Each case has a session of its own, by which Linux shares out the cores. Cases are scattered, since the list has heavy ones side by side, and long ones start early. `scripts/test` ends with what failed, and a case that could not run names its line.

**A wrong guess.** A store in memory did not speed `long_outage_wedges_cluster` up.

**The worst slowdowns were the product's.** [4501](4501-a-thread-for-each-entry-of-the-log.md) has them. With that mended, one of 608 cases failed in a run with 16 at once. In `read_sees_part_of_epoch` two equally starved workers were relieved in turn, four times in 140 s, so one large epoch took over its 180 s. Each turn finished a step. That is not mended, and the cases of `steps.py` now wait for `PATIENCE`.
