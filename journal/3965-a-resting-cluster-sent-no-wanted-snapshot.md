# 3965: A resting cluster sent no wanted snapshot

**Found by.** An independent test of the core, with `resting_cluster_sends_no_wanted_snapshot`.

**How it showed.** `after=E&snapshot=true` got no message for as long as the cluster rested.

**Cause.** Her epoch was treated as a lost one, whose snapshot must be of a later epoch.

**Fix.** She may have the snapshot of her own epoch. One who does need an epoch that is not sealed yet ends the rest.

**Cost.** None.

**Test.** `resting_cluster_sends_no_wanted_snapshot`.
