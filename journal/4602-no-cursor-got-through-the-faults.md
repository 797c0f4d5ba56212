# 4602: No cursor got through a scenario's faults

**Found by.** A run of `scripts/test` on a busy machine. The promise check's `snapshots` could not run, since none of its slow cursors had been read to its end. No promise was breached.

**Cause.** The test was wrong. Such a cursor takes about four seconds, and a fault may rightly end it. The clients stopped after 55 s, and the last fault had lasted until 52 s. So the scenario passed only if an earlier cursor happened to meet no fault.

**Fix.** The writer and the clients go on until each kind of transaction has succeeded once, for at most 30 s more. The faults, the checks and the final assertion are as they were. A review found the checks of the rows as strict as before, and had the overtime cut from two minutes, which could have hidden a stall.
