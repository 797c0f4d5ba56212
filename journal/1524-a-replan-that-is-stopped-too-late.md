# 1524: A replan that was stopped too late took all its views with it

**How it showed.** A review suspected it, and a test confirmed it. A replan's new operators passed a limit after its last step had been sealed. Every view whose plan had changed was then stopped, also those that had nothing to do with the limit.
That could happen in one of the backfill's last epochs, or when a fault had its steps replayed on fewer workers.

**Cause.** The stop of a replan leaves all its operators out, so that it can be cancelled. But its end was already in the log, and the views switched to operators without state.

**Fix.** A replan ends only once its last rows are in a checkpoint, so no fault can replay a step of an ended one. If its operators still pass a limit on new input, the stop becomes a mark that the replan has ended.
They then go on, and answer to the views that will read them, as they would an epoch later. No pool decides on a stop in the entry that ends a replan.

**Tests.** `late_stop_of_replan_stops_its_other_views_no_more` in `dataflow`. `a_replan_ends_only_once_no_fault_can_replay_its_rows` and `a_replan_that_has_ended_is_not_stopped` in `coordinator`. There is no case of real processes, which can't be timed so finely.

**Cost.** The old and the new operators run side by side for one more checkpoint, usually 2 s.
