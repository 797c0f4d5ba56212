# 1120: A joiner that never answers is no help

**How it showed.** The simulator's new mode `--mixed` combines pools, runaways and spilling. Its workers have unequal memory, and some are behind firewalls, for a while or for good. In 4 of its first 150 seeds, a full pool held its producers back for ever.

**Cause.** No view is stopped while a joiner may yet take a share. A joiner that can't be dialed counted too, although it is never admitted.

**Fix.** Only a worker that has answered at its address counts.

**Test.** `a_joiner_that_can_not_be_dialed_does_not_keep_a_full_pool_waiting`, in `coordinator/src/steer/tests_of_room.rs`, and `every_promise_holds_when_all_is_combined_on_unequal_workers`, in `sim`.

**Cost.** None.
