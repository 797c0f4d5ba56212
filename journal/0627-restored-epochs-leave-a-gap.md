# 0627: A restored cluster's epochs leave a gap, whatever the clock says

**How it showed.** After a restore by a clock that was ahead, the next restore used the same epochs again, and a subscriber kept a row that the view
lacked (`restored_epochs_by_clock`).

**Cause.** The new epoch was the time in milliseconds, or else the backup's own epoch.

**Fix.** It is also at least a billion beyond the backup's, plus up to a billion that depends on the time, so that two restores of one backup differ.

**Test.** `restored_epochs_by_clock` in `coordinator/src/log/tests.rs`.

**Cost.** None.
