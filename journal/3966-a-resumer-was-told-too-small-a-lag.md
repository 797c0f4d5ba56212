# 3966: A resumer was told too small a lag

**Found by.** An independent test of the core, with `resumer_is_told_too_small_a_lag`.

**How it showed.** While she waited for her snapshot, `progress` said 71 s for rows that were 91 s old.

**Cause.** An epoch that was too old for the gateway to know got the age of the oldest that it knew.

**Fix.** Its lag is the time since 1970, as for a source of which nothing is known.

**Cost.** None.

**Test.** Only the case covers it, since a leader lists the epochs of 70 s.
