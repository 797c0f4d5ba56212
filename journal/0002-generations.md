# 0002: One mechanism for moves and crashes

**Problem.** A vnode changes owner when a worker joins, leaves, slows or dies, and either side may die in the middle. The
starting design has a move stream changes from the old owner to the new and hand over at a barrier, beside a separate
recovery. Every pair of those can overlap, and each overlap is a state to get right.

**Decision.** Placement is fixed within a *generation*, and a generation always starts from a checkpoint.
- After a crash that is the last checkpoint. Survivors undo back to it in memory, and the lost vnodes are read.
- For a move, the new owner reads its vnodes from the store as a *guest*, and follows each checkpoint's new sections while the
  old owner works on. Then dispatch is held, one more checkpoint is taken, and the next generation starts from it.

A move never talks to the old owner, so a death in the middle needs no handling: the plan is dropped, and guests are only a
cache. Routes, credits and frame numbers live and die with a generation, so the exchange knows nothing of membership.

We did not build the streaming hand-over. It would save about three store round trips of a pause that is already well inside
the limit: with 300 workers at 2M events/s, a join raised the median freshness of its worst second from 0.4 s to 0.6 s.

**Price.** A move waits for the slowest member's upload, and moved bytes go through the store.

## Checkpoints are chains
Each worker writes one object for a checkpoint, with a section for each vnode that changed and an index of every vnode's
*chain* of sections. The index is in the object and not in the log, so the coordinator's work is by worker and never by vnode.
A long chain is replaced by one whole section; a sixteenth of the state at most is rewritten at a time, so that no epoch waits
long for it. A guest whose chain is a prefix of the newest reads only the rest. (Superseded by
[0120](0120-checkpoints-by-the-changes.md).)

## What real machines taught us
- **We expected** the 300 uploads of a checkpoint not to matter, since nothing waits for them. But epochs read their input from
  the same store. The slowest read of an epoch took 129 ms at the median and 390 ms at p90. Uploads are now spread over two
  thirds of the interval, and reads are hedged after 30 ms instead of 100. Afterwards it was 18 and 23 ms, but on other
  machines, so not all of that is ours.
- A machine of six workers that was cut off cost **three generations in a row**, because their last heartbeats were up to
  200 ms apart. Those who are nearly overdue now go with the first.
- After a power cut, **the first three of eight workers to come back were given everything**, and the rest waited six seconds to
  join. When most members are gone, the coordinator now waits until no more are coming.
- A node that started during a store outage **gave up after 30 s**, which we had meant as a kindness to a mistyped address. It
  now waits, and says why, unless the store has refused it.

## A slow worker gets nothing, not less
Every level of every epoch waits for every member. A worker that runs 20 ms in each 100 delays each barrier by up to 80 ms
whether it owns a thousand vnodes or one, so lowering its weight would cure only the smaller half of the harm. It is judged by
a fixed piece of work, by how late its timers are and by its round trip, and not by its time for each row: that would blame
whoever holds a hot key, and could never clear a worker that owns nothing.

## The catalog is opaque to the coordinator
A gateway plans the DDL, stores the whole new catalog with its shared graph, and swaps it in by compare-and-set. The
alternative, logging SQL for every node to plan, needs a planner that is deterministic across 1,000 processes and every future
version. The price is a rewrite of the whole catalog for each DDL request; Tidewater's 1,200 views are created in 0.3 to 1.2 s.
