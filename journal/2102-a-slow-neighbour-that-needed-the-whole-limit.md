# 2102: A slow neighbour that needed the whole limit

`workers.runaway_stops_slow_neighbour` had stood once, for no known reason ([1799](1799-a-review-of-1790-to-1793.md)).

**Cause.** The case was wrong. It times a small input, and from that chooses one that should take 70% of the limit. But on a busy machine the same loop took between 0.35 and 0.68 ns of CPU time for each round.
In 50 runs under load the view was stopped once. Its timing had been among the fastest, and the worker used 3.8 s of CPU time between the two stops, with a limit of 3 s. About 0.7 s of that can have been the replay of the timed input. So the view had been given the whole limit.

**Fix.** None in the product. The case now waits for a checkpoint, and measures the worker's CPU time. If the view was stopped after it had had the whole limit, the case says that it could not run, which is no pass.
A stop at half of the limit still stands, as `two_runaways_stop_slow_neighbour` shows with the same code: there the worker takes 1.7 s beyond the runaways' limits.

That case has another cause, the limit that is halved on purpose. It and `culprits_one_by_one` stay open for the reasons in [1795](1795-four-known-issues-looked-at-again.md). Without the halving, five runaways would hold up their pool for over 10 s.

## An independent attack on 1794, 1797 and 1798

| Fix | Tried with real processes | Result |
| --- | --- | --- |
| [1794](1794-an-implied-name-halved-a-script-that-moves-rows.md) | The name is taken by a view, by an index, or with `IF NOT EXISTS`. The script implies it by a rename, by an index, after a replacement, before a third change, or through a name that is cut to 63 bytes. | All eight scripts applied whole. |
| [1797](1797-a-drop-waited-for-lanes-that-take-turns.md) | 2 and 16 threads, two workers, and `DROP TABLE .. CASCADE`. | Each `DROP` got through. |
| [1798](1798-a-flood-among-large-cheap-batches.md) | A flood beside one large batch, for four kinds of view. | Three were stopped: see [2101](2101-a-flood-beside-one-large-batch.md). |

## An independent check of the changed cases

Both are as strict as before.

- `runaway_stops_slow_neighbour` has the same limit, the same calibration and the same verdict. Every run in which the view is stopped still fails: the new assertion only reports some of those as "could not run", with exit code 2. The wait for a checkpoint only keeps the timed input out of the replay.
  The case passed when it was run again, and `two_runaways_stop_slow_neighbour` stood with the same code. One weakness is in the label alone: a view that was wrongly stopped after it had run twice could be reported as "could not run".
- `takeover_stops_table` keeps its condition and adds two. It still stands on `e426007a`, which lacks the fix.
