# 0132: Four things that everybody waited for

**An epoch that does not fit, after a loss.** For a minute this was put down to the missing worker, and all views stalled so that one
might be spared. But a view that fails on seven workers was nearly failing on eight. Now it waits 4 s, and only if half of the workers
were lost and no build is running. The audit's `exploding_build` stalled 2.6 s in one run on a shared machine, where it had been 6 to
28 s. State that merely fills the budget keeps its minute, since that holds back only ingestion. The price: a view near its limit can
be stopped by a crash that it would have outlasted.

**A joiner that can't load** held up the move that would have shed a slow worker: 14 to 28 s in 7 of 12 simulated runs, now at most
2.1 s. It is left out only when it alone holds up some other change, so a slow store does not keep a lone joiner from ever joining.

**An erratic link.** One good round trip restarted the count against it. Now good time only cancels as much bad time, and a worker
that is 2 s behind is not asked for a last checkpoint. The drills were seeds 52,014 and every 26th after it.

| | drills | over 5 s | worst |
| --- | --- | --- | --- |
| before | 400 | 3 | 6.0 s |
| evidence adds up | the same 400 | 1 | 5.2 s |
| and no last checkpoint | the same 400 | 0 | 4.6 s |
| | 400 new | 1 | 5.2 s |

**Still failing:** seed 64260. The heartbeats sample the link five times a second, and mostly miss the delays that an epoch's many
messages meet. A lower threshold would also shed a worker that is merely in another zone, for good, so we left it.

**A failed view** was computed until it was dropped. It is now stopped like one that ran out of memory, by a move in which no vnode
moves, but only once its failure is older than the retained changes, so that every subscriber can still resume up to it. A stop
carries its failure, which also ends the reporting of panics as `out_of_memory`.
