# 1082: A subscriber resumes from 64 MiB of changes to one key

**How it showed.** With four workers, 24 MB of changes to one key gave a snapshot after 11 s (`resume_budget_is_divided`).

**Cause.** A view's 64 MiB were divided by the number of workers. [0789](0789-resuming-from-changes-to-few-keys.md) let each keep all of them, and was undone because an heir then loaded all that five workers had kept.

**Fix.** Each worker may keep 64 MiB again, and an heir trims while it loads. If what it has of a view passes 64 MiB, no delta is promised from the oldest of those epochs, so it raises the view's floor and drops them.

**Tests.** `resume_budget_is_divided` and `an_heir_trims_what_it_loads_and_keeps_what_is_promised` in `dataflow/src/history/mod.rs`.

**Cost.** Where a view changes by over 64 MiB a minute, each worker now keeps up to that much of it, within the same fifth of `--memory`, and writes it with each flush. In `leaves_overfill_survivor`, a worker of 256 MiB
peaked at 389 MiB before the others left and at 414 after, where it had at 325 and 396.

**What still stands.** Recent changes can't be spilled, so a worker with less than 320 MiB for each thread may keep less than is promised (`small_worker_shortens_resuming`). Reading them back from the store has not been tried.
