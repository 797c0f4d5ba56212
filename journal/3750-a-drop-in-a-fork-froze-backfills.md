# 3750: Dropping a view that spun froze all later backfills

**Found by.** An independent test, with the case `drop_in_fork_freezes_backfill`.

**How it showed.** A view that spun in a fork was dropped during an unrelated backfill. That backfill stood still for good, and no later `CREATE MATERIALIZED VIEW` got an answer. The state was `healthy`.

**Cause.** A fork inherits the unsaved steps of its parent's backfill. To get past a dropped view it also stops the backfills that it no longer runs. The leader fed no backfill that any team had stopped, which is right only for a replan.

**Fix.** Only a replan heeds such a stop. No team stops any other backfill while it runs that itself.

**Cost.** None.

**Tests.** `a_build_ends_only_once_its_rows_are_computed_and_a_stopped_replan_never`, in `crates/coordinator/src/seal/build.rs`, now tries both kinds of backfill.
