# 0521: A view that can't be built again is stopped only on proof

**Problem.** Views were stopped on estimates of time, memory and blame. Over a table with a retention, a wrong estimate lost acknowledged rows. One batch of 8,000 rows that take 0.3 ms each was enough.

**Fix.** Every stop that the warden asks for passes `steer/proof.rs`. The catalog tells it which views are *irreplaceable*: those over a retention, now or at any earlier time, and all views and tables that they read.

- Their first failure of any kind only starts a generation with a `Trial`. It computes the open epochs one at a time, in steps of 64 rows, and each step has the limits of a whole epoch on an empty worker.
- They are stopped only if they fail again in that trial, and no replaceable view is suspected with them. Deaths of workers are counted anew in the trial.
- A worker that stays full never stops them. Their producers wait.

Other views get a trial only for memory, with small steps but the usual limits. That mends `flood_stops_small_view`, whose temporary text outgrew the worker in a large batch.
A table that is being resumed gets one too, so `delete_stops_table` no longer stops a table again and again.

Three things still add up over a trial's steps: memory beyond the bound of [0520](0520-the-swap-file-is-gone.md), the pairs of a join beyond 256 for each record, and an operator's own work on one epoch's records.
Otherwise the trial of a true runaway would never end. [0861](0861-holes-in-the-trial.md) changes these bounds.

We did not make a stop keep the view's state. Its operators are shared, and would have to be forked together with all later input.

**Tests.** Those in `steer/proof.rs` and `runaways/proofs.rs`, among them `flood_stops_small_view_never_since_it_is_tried_in_small_steps` and `delete_stops_table_at_most_until_it_is_resumed_..`.

**Price.** A runaway over a retention delays its pool about twice as long. A view that takes up to 30 ms a row is not stopped there, and its pool waits for it. One that fills a disk holds its producers back until somebody acts.
`PoolRules`, `Members` and `Assignment` have a new field each.
