# 4152: The simulator's clients went on making trouble after the storm

**Found by.** `freshet-sim 621000125 --changes`, `621000377 --stops` and `9 --teams` ([3764](3764-three-faults-beside-forks-that-stand.md)).

**How it showed.** "The cluster does not recover" within two minutes of the last fault.

**Cause.** No cluster hung. Each client must have made one swap, merge or `RESUME`, and went on drawing steps at random until it had.
In 621000125 the storm ended at 26 s, and the swap was drawn at 52 s. By then the table had 300 epochs, which a pool without backpressure backfilled at eight rows a step, while the client kept writing. In 621000377 the client was still having workers die at 111 s.

**Fix.** Once the storm is over, a client takes its outstanding step at once. The two minutes, the storms and the assertions are unchanged. The faults after the storm that were only due to the dice are gone.

**Test.** The three seeds.
