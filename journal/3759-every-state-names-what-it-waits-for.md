# 3759: A team that was not healthy did not say why

**Found by.** A review of the simulator's runs that never became healthy.

**How it showed.** The status said `starting` or `rebalancing` and no more. A backfill that stood still for good was `healthy`, with no problem.

**Cause.** The leader worked a state out from a dozen conditions, and kept only the result.

**Fix.** Each condition now gives its words too, which the status has as `waits_for` of each team and pool. A backfill that has been fed nothing for a minute is among the `problems`.

The simulator asserts that exactly the healthy teams wait for nothing, and that no replica has more than 24 generations after the last fault, plus one for each worker.

`freshet-sim 41 --forks` had the stop of [3750](3750-a-drop-in-a-fork-froze-backfills.md) in its log, and a backfill that never ended. `1232140119 --spill` passed before any of these fixes, so we do not know its cause.

**Cost.** The status has a new field.

**Tests.** Every run of the simulator, and `a_build_stands_still_while_it_is_fed_nothing` in `crates/coordinator/src/seal/build.rs`.
