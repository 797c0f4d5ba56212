# 1796: An independent review of 1403, 1410 and 1411

**[1410](1410-an-implied-name-halved-a-script.md)** had a hole, which [1794](1794-an-implied-name-halved-a-script-that-moves-rows.md) closes: a script that can't be undone needs the names that its later statements imply.

**[1411](1411-a-drop-counted-as-a-runaway.md)** was tried with real processes. One epoch had two runaways and a view that needed about 70% of the limit. Once the first runaway had been stopped, the second was dropped together with an idle view.
The slow view went on in ten runs of eleven. In the other it was stopped for its CPU time, and we did not find out at which limit. The code lowers none there.
The view's cost is estimated from an earlier measurement, on a machine whose load kept changing, so it may really have passed the whole limit.

By the code, stops that took no CPU time, such as those for a full disk, still count towards the lower limit. That is part of the known issue `two_runaways_stop_slow_neighbour`.

**The two tests that replaced `a_full_worker_stops_no_irreplaceable_view`** in [1403](1403-a-shared-join-gives-back-its-disk.md) guard what it guarded, that a full worker costs a view over a retention no rows. We broke the code in six ways.

| Fault | Result |
| --- | --- |
| A stopped view still counts as saved. | The test in `coordinator` fails. |
| Its input is not kept. | The same. |
| Its checkpoint is not kept. | The same. |
| Its input is kept only from 5 s after the checkpoint. | That test passes, and `a_stopped_view_keeps_its_last_checkpoint_..` fails. |
| One vnode in eight is not restored. | The test in `dataflow` fails. |
| A join may be purged while it is being restored. | That test passes. Its resumed view wants all rows, so nothing is purged. |
