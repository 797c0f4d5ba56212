# 1152: Chance deaths and chance meetings are no proof

Cases: `workers.chance_deaths_stop_view`, `workers.trial_keeps_killing_workers`, `workers.meeting_batches_stop_view`.

**How it showed.** A worker was killed six times during one batch of four million rows, and a `count(DISTINCT ..)` over a retention was stopped. Yet a view that made 100 kB of each row could get workers killed for ever, if they died below `--memory`.
And two batches on one key of a join stopped a view if they were sealed into one epoch, and not otherwise.

**Cause.** In a trial, a view was suspected if one step allocated 32 MiB or the worker was past its budget. An operator receives all its records in one step, so both only said that the epoch was large.
The billion pairs of an exploding join were counted over the epoch.

**Fix.** In a trial, a view is suspected for a small step that allocates 32 MiB, or for memory that is out of proportion to the epoch's rows: twice their credit, or eight times while the worker is within its budget. It takes five such deaths, where it took three.
A join's pairs are counted as if all rows of the epoch's other batches had each key, and were left out.

**Tests.** `trial_keeps_killing_workers_only_until_their_deaths_are_proof` in `freshet`, `deaths_during_the_slow_steps_of_a_trial_stop_no_irreplaceable_view` in `coordinator`, and `meeting_batches_stop_view` in `operators`.

**Cost.** Five chance deaths in one trial can stop a view that makes over 8 KiB of each row. If the kernel kills workers below `--memory` for a batch that is merely large, no view over a retention is stopped for it.
A join that explodes only through several batches holds up its pool until it is through or is dropped.
