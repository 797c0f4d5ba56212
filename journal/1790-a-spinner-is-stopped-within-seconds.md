# 1790: A spinner over a retention is stopped within seconds

Case: `workers.spinner_over_retention_is_stopped_late`.

**How it showed.** A view over a retention that took milliseconds for each row held up its pool for 20 s to a minute of CPU time before it was stopped. If a batch of many edits made it spin, it was never stopped.

**Cause.** The bounds of its trial were from the time when a stop lost rows. Its spinning steps had a minute for each batch, or 10 s if it was plain that a minute would not do. One edit had 10 s and 0.5 ms for each row, and the steps of different edits did not add up.

**Fix.** Since [1400](1400-a-stop-keeps-the-views-state.md) a stop loses nothing. So a view that spins now has the same limit in its trial as any other view has outside of one, unless there is evidence that it will soon be through.

| It spins on | It may take | Before |
| --- | --- | --- |
| batches of which one would take over 16 s at that pace | 2 s | 10 s or a minute for each batch |
| other batches | 16 s for each | a minute for each |
| the stored rows of one edit | 2 s | 10 s, and 0.5 ms for each row |
| those of many edits | 2 s for each batch | no bound |

The running step counts too, so a view that takes 200 ms a row is not given all of its first step. The pace is applied to the largest batch only once the other batches can't account for the rows so far.
A slice of a backfill counts as a batch. A view that is being resumed keeps its former bounds.

With real processes, the case's three views were stopped after 4.2, 4.4 and 5.6 s of CPU time, which includes the attempt before the trial. The earlier build took 12.9 s for the first, and was given up after 16 s for the others.
A star join's edit beside six producers took 4.8 s, rows of 200 ms took 4.2 s, and ten costly batches in one epoch 4.1 s.

We kept the trial. Without it, a batch of 8,000 rows that take 0.4 ms each would stop a view that gets through it today.

**Tests.** `spinner_over_retention_is_stopped_late` and `a_flood_of_costly_batches_gets_through_a_trial_beside_a_large_one_that_is_cheap`, in `dataflow/tests/it/blame.rs`.

Three older assertions there demanded that a view which spins for 40 s or more is *not* stopped, since a stop then lost its rows. That contradicts P58. Each was replaced by two:

| Test | Its workload, which must now be stopped and get all its rows back | What must still not be stopped |
| --- | --- | --- |
| `spinner_over_retention_holds_up_all`, 8,000 rows of 5 ms | `a_view_that_would_be_through_within_a_minute_..` | 2,500 such rows |
| `a_large_batch_of_costly_rows_stops_no_view_that_is_on_trial_..` | the same test | its workload on a processor that takes 7 ms for a step, in place of 10 ms |
| `in_a_trial_the_replay_of_one_edit_adds_up_..`, 100 edits | `a_view_that_spins_on_the_replays_of_many_edits_..` | the same, with 3 ms |

**Cost.** A view over a retention that takes over 2 ms a row needs a `RESUME` where its pool used to wait: after a batch or a backfill's slice of 16 to 60 s, or an edit of over 2 s.
A view below 2 ms a row is still taken for slow, and its pool and producers wait for it.
