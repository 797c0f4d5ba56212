# 1505: A delta that does not fit is read one view at a time

**How it showed.** One epoch changed each of three views by 40 MB, and a subscriber of all three on a gateway of 256 MiB got a snapshot (`big_epochs_together_force_snapshot`). So did one whose gateway's memory stayed full for seconds.

**Cause.** A message was begun only once the rings held the changes of all its views, and there was room for all their deltas. Changes that found no room were given up.

**Fix.** A ring may now only note that an epoch has changes. A message has its views one after another, so it reads each from the workers when it comes to it, and lets it go before the next (`delivery/src/deferred.rs`).
Subscribers and live queries that need the same changes at once share them. A subscriber whose deltas have had no room for 2 s is served in the same way.

A message can't be taken back. So it begins only when the workers have agreed to keep all its parts, which they do beside their logs, and when its first part with rows has been read. Until then the subscriber gets `progress`.

**Tests.** Those in `crates/delivery/tests/it/deferrals.rs`, and `reserved_changes_outlast_their_log_for_a_while` in `dataflow/src/history/mod.rs`.

**Cost.** Such a delta has one epoch, and takes a few more round trips for each view. Subscribers who are not in step each read it again. A worker holds the changes for 10 s after they were last asked for, and refuses more once a thread has 64 MiB that its logs have dropped.
If the members change in the middle of such a message, and the logs no longer have its epoch, the connection is closed.

**What still stands.** A live query takes all that it selects from an epoch in one step, so it starts afresh if that is over 4 MiB of a large epoch (`big_epoch_restarts_live_query`). Letting it try would risk ending it, or other queries, for lack of memory. [1507](1507-a-live-query-takes-a-large-epoch-in-parts.md) feeds it in parts.
