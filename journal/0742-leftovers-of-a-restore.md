# 0742: What an interrupted restore left does not block the next

**How it showed.** By reading. If a restore was interrupted, and run again from a backup with lower epochs, the coordinators could refuse the store for good.

**Cause.** The first attempt's checkpoints were still there, and a checkpoint beyond the log's newest epoch means that the log has lost its end (0623).

**Fix.** A restored cluster's epochs begin beyond those of every object in its store, which also lets the collector delete the leftovers.

**Test.** `what_an_interrupted_restore_left_does_not_look_like_a_lost_log` in `coordinator/src/log/tests.rs`.

**Cost.** None.
