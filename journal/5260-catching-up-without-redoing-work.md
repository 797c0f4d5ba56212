# Catching up without redoing work

## The problem

After a kill at 0.87 GiB, a survivor spent 0.6 CPU-seconds on indexing logs and 2.0 on saving before it was fresh again. `Backlog::undo` dropped a log's whole index if it undid one indexed record, so that cost grew with the survivor's own state, however many workers shared the loss.

## What changed

- **A rollback takes only the undone records out of the index**, newest first. A key's newest record is in a slot of its own or in its first block, and a block is dissolved into the slots that it was gathered from. So the cost follows the undone records.
- **A preloaded log is netted and indexed as it is loaded.** Netting was a hidden cost: a loaded log has no `net_at`, so the first `forget` after a takeover netted every one of them. An owned vnode is still indexed only when it is read, since results wait for its load. Logs under 512 bytes are left alone.
- **Checkpoints rewrite and merge nothing until a new generation has caught up**, which is when its oldest open epoch is under half a second old, or after 20 s. A member that is short of memory or of room still compacts.

## The gain

These three were not timed apart from the copies of [5261](5261-successors-keep-copies.md), since one build took five to ten minutes on the shared machine. What can be told apart:

| At 0.7 GiB, three workers of one thread | Before | After |
| --- | --- | --- |
| From loaded to the first result in a drain, s | 0.59 | 0.22 |
| `Slots::insert_all` and `grow` between the load and the first result of a kill, CPU-seconds | 0.4 (the study, at 0.87 GiB) | 0.03 |

Each is one run. The test `a_rollback_keeps_the_index_and_a_preloaded_log_has_one` shows that no index is built again.

## What it costs

A copy indexes logs that its owner may never read, at about 7 bytes a record.
