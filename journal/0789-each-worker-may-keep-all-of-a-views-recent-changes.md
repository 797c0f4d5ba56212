# 0789: Each worker may keep all of a view's recent changes

**How it showed.** With four workers, 24 MB of changes to one key gave a snapshot after 11 s, although a delta is promised up to 64 MiB (`resume_budget_is_divided`).

**Cause.** The 64 MiB were divided by the number of workers, but a view's changes may all be on one.

**Fix.** Each worker may keep 64 MiB of a view's changes.

**Test.** `resume_budget_is_divided`, in `dataflow/src/history/mod.rs`.

**Cost.** A view that changes by more than 64 MiB a minute takes more memory and more room in checkpoints. All views' recent changes are still limited to a fifth of `--memory`.
