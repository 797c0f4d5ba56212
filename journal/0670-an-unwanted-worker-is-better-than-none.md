# 0670: An unwanted worker is better than no results

**How it showed.** After a pause of 2 s in a worker without which the others lacked memory, results never resumed, and the status asked for more
workers (`pause_wedges_cluster`). The same happened after a crash when the only worker with room was slow (`shortage_ignores_slow_worker`).

**Cause.** A peer's complaint stays in force until the next generation, so the worker that had come back was blamed at every tick. The search for
replacements left out blamed, banned and slow workers.

**Fix.** When the wanted workers lack the memory, the next generation takes every live worker. A planned move does not shed a slow or banned member
while the others lack the memory for its state.

**Test.** The two tests of those names, in `coordinator/src/steer/failure.rs`.

**Cost.** A pool that needs the memory of a slow worker runs at its pace.
