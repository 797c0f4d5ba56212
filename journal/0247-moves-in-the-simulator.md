# 0247: What the simulator found in moves and replacements

**Problem.** The simulator's views stayed in the pools in which they were made, and none was ever replaced. Moves were tested only with real processes, a few dozen times a run.

The simulator's model of the engine has no notion of a move, and teaching it one would have tested the model. So `--changes` runs the real planner, engine and
delivery code. One client moves four views among up to three pools, replaces one, truncates a table and adds columns, and takes the second step of each as a gateway
would. A subscriber resumes on a new gateway every few seconds. Each of its messages must leave it with the right rows, and only a swap may cost it a snapshot.

No seed gave a wrong row. The first 2,500 found two defects.

- **A view could not return to a pool that had once stopped it** (seed 183). A stop names a view and lasted for ever, although the view is built afresh when it comes back.
  The stop need not be the view's fault: when an epoch is stuck, a pool stops all that has left it since its checkpoint. Reading that code also showed that it
  would stop a view that had left and *already* come back. A stop is now lifted once no replay can meet the view.
- **A gateway that had just started could not resume across a move** (seed 2954). It looked for the view's former pool only among those that had shown it an epoch.

After both fixes, 2,000 new seeds passed, with 14,134 moves, 7,118 swaps and 265,009 checked messages.

**A wrong guess.** Eight seeds gave a needless snapshot, and we first blamed a former pool that was down. But those that we read all had a new leader, and all eight passed once
clocks differed by at most 5 s. A leader whose clock is hours ahead makes all retained changes too old, with or without pools. This kind of run leaves that fault out.

**Not covered.** The gateway's own code for the second step, with its races between gateways, runs only in the process tests and the audit.
