# 1404: A damaged kept checkpoint held up its pool for good

**How it showed.** The objects that were [kept](1400-a-stop-keeps-the-views-state.md) for a stopped view were overwritten. `RESUME` then waited, as it should. But after a `DROP` of the view its pool still stood still.

**Cause.** The steps of a cancelled backfill are emptied if they keep an epoch from finishing. That looked only at their old input, and not at the parts of a checkpoint that they copy.

**Fix.** It looks at both.

**Test.** `damaged_kept_checkpoint_wedges_pool_only_until_its_view_is_dropped`, in `coordinator/src/steer/warden.rs`.

**Cost.** None.
