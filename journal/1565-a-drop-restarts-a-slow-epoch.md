# 1565: A DROP restarts a slow epoch

Case: `promises.drop_restarts_slow_epoch`. [1792](1792-a-drop-leaves-other-slow-epochs-alone.md) has since fixed it.

**How it showed.** In the audit's `flood`, on four cores that three clusters shared, batches were acknowledged 11 s ahead of their results. Their epoch took 6 s to compute, but was begun twice.

**Cause.** Two unrelated views were dropped. When no epoch has finished for 5 s, the leader leaves whatever was dropped out of the older epochs too, which takes a new generation.
It does so even if the workers suspect only other views, since a suspect from an earlier epoch can hide what is running now (`STUCK_ON_OTHERS_AFTER`).

**No fix was tried**, for lack of time. Without that rule, a `DROP` might not end a stall. A worker would have to report what it is running now beside its suspect.
