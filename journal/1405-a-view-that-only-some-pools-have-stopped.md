# 1405: A view that only some pools have stopped

**How it showed.** After [1402](1402-a-stopped-copy-stranded-its-reader.md), every statement that would have brought a stopped view over a retention back was still refused, or lost rows, in three cases:

- Its pool had stopped a copy of its source, and that source was over a retention too.
- That source had another reader over a retention, which was running.
- Another pool's copy of the view itself was running, for a reader there.

Nor could a view over a retention get back into the one of its two pools that had stopped it.

**Cause.** Resuming gives a view and its readers new ids in all pools. So it needs all of them to be stopped, and only the cluster could stop one.

**Fix.** `RESUME CASCADE` first marks the view as stopped in the catalog, if any pool has stopped it. All pools then stop it and its readers, and the log [keeps](1400-a-stop-keeps-the-views-state.md) them as after any stop.
The gateway then resumes them one by one. Nothing is stopped while one of their pools has no worker.

| option | outcome |
| --- | --- |
| Give the resumed view a private copy of its source's operators | Not built. It would interrupt nobody, but the view would no longer read what the catalog says that it reads. |
| Have a plain `RESUME` do this | Rejected. That statement promises to end no subscription. |

**Tests.** `stopped_copy_over_retention_strands_reader_only_until_it_is_resumed_in_all_pools` in `freshet`, and `resume_cascade_stops_a_view_everywhere_only_if_some_pool_has_stopped_it` in `gateway`.

**Cost.** One more word of SQL. The views that were running end their subscriptions, and can't be read until they have been resumed. If the gateway dies meanwhile, the statement must be sent again.
