# A twin that was no cover counted as one

Found by reading the code, for the runs d and f of [3320](3320-the-full-run-with-teams-and-twins.md). In both, a fault hit one twin while the other was recovering or 20 s behind.

**Cause.** Where moves are costly, every replica puts its moves off for up to 90 s while any recovers, unless it has no twin. That twin only had to have started once.
So a team with one twin recovering and one far behind held all producers back, and neither twin could take the workers that had come back.

**Fix.** A replica gives way only while some twin of its team keeps up.

**What this does not show.** That rule was added after run d, whose 95 s came from ending all twins in a recovery ([3221](3221-costly-moves-take-turns.md)). It fits run f, but that is inferred.
With 20 workers on one machine and little state, we held one twin 19 s behind and killed three workers of the other. Acknowledgements paused for 0.3 s, before this fix. A large twin that is behind still catches up slowly.

**Test.** `a_recovering_twin_takes_workers_if_the_other_is_no_cover`.
