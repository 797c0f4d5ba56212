# 3953: A cursor that is ahead is another cluster's

**Found by.** The review of the fix for clusters that are made anew, from the code.

**How it showed.** The cursor of a cluster that was first started up to 10 s later was under ten million ahead. Its subscriber heard nothing until this cluster had come that far, which could take weeks, and then got a delta.

**Cause.** A gateway used to be unsure whether it had heard of the newest epoch. It now asks the leader before each subscription, but still believed such a number.

**Fix.** No number beyond the newest epoch gets a delta. Within 100 epochs she waits for her snapshot, and otherwise gets it at once.

**What can't be told.** A cursor is only a number. If another cluster's is one that this cluster has itself used within the time for resuming, no node can know.

**Cost.** None.

**Test.** `cursor_of_a_cluster_of_the_same_age_gets_a_delta`.
