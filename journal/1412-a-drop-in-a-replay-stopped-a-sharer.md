# 1412: A DROP during a replay stops a newer view

Case: `workers.drop_in_replay_stops_sharer`. [1793](1793-a-replay-keeps-what-newer-views-share.md) has since fixed it.

**How it showed.** In the run of [1411](1411-a-drop-counted-as-a-runaway.md), the slow view was sometimes stopped because it "was to share the state of one that was stopped". It was then newer than the last checkpoint.

**Cause.** Since [0503](0503-a-stop-begins-with-the-stuck-catalog.md) a stop begins with the catalog of the first unfinished epoch, and a replay takes back which epochs count as finished.
If the replay is busy with the dropped view for over a second, that view is left out from before the newer one was made.

**What was tried.** We had the stop spare those epochs that had finished once and were older than the one that the workers were busy with. That failed in four runs of four, and was undone: it seems to be just such an epoch that they are busy with.

Sparing all epochs that have finished once should end the bug, but we did not build it. A `DROP` would then no longer free a pool whose replay is stuck, as it may be after a loss of workers.
A full fix leaves out the dropped view's own operators at once, and keeps those that a later catalog shares.
