# A fork computes several epochs as one

**The problem.** A view that takes a second in every epoch, whatever its input, falls behind for ever if it must compute ten epochs a second.

**The decision.** The sealer marks an epoch as *skipped* by each fork that is still busy. The members run the same epoch numbers as everybody else, but the first epoch of a run is given the input of all, and the last brings time and watermarks up to date. So workers, checkpoints and merges know nothing of skipping. Each input carries the watermark of the epoch that sealed it, so the same rows are late.

The marks are in the log, because a replay after a crash must give the changes that subscribers have already seen. A choice by the workers would not.

**Screens.** Delivery never shows a view at an epoch that its fork has skipped, and a screen moves only to epochs that all of its views have. Two forks could skip in turn and leave a screen no such epoch. So no fork skips an epoch that a slower one computes.

**Where it is not done.** Some results depend on the epoch in which a row arrives: late rows, a kernel's stamps over a retention, a table's history, and a patch to a row that may have expired. A view that two pools serve must have the same changes in both, epoch by epoch. A fork with any of these computes every epoch. Expiry and history were added to the engine while this was written, and were at first missing from the list, which shows its weakness: `may_skip` names the exceptions, and a new operator is assumed to be safe.

**Open questions.** An operator should say itself whether it goes by arrival. A delta that would end at a skipped epoch becomes a snapshot, where it could end at the last computed one.
