# 4009: A load did not say that it had left no checkpoint

**Found by** an independent test of the clients, as `drivers_and_destinations.corrected_load_is_refused_after_lost_reply`.

**How it showed.** A named load lost one reply as it met a bad row. The corrected file was then refused, with a hint that would have doubled the stored rows.

**Cause.** A run that is in doubt rightly leaves no checkpoint ([3516](3516-a-proxys-500-doubled-a-load.md)), but it did not say so.

**Fix.** Every failed run that leaves no checkpoint says to run it again before correcting a file. The refusal gives the same advice. It costs that one further run.

**Test.** The case itself, which CI runs. It runs the load again only if it is told to.
