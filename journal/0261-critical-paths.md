# 0261: Slow epochs explain themselves

**Problem.** Five stalls on 300 workers had no known cause. Each worker logged its own times at debug level, which nobody has turned on when a stall happens,
and no one worker can tell whom it waited for.

**Options.**
- *Carry the longest path so far in every barrier.* It needs no second round, but adds bytes to every frame of every epoch, through every relay. Not built.
- *Send every epoch's times to the leader.* That is 3,000 more messages a second with 300 workers, nearly all about epochs that nobody will look at. Not built.
- *Keep a timeline on each worker, and ask for it after a slow epoch.* It costs nothing on the network until then. We chose this.

Times are sent as "so long ago", so no clocks need to agree, and are wrong by one message's latency. The leader walks back from the last worker to finish. A stage waits for
every worker's previous stage, so the path goes on with whoever ended that last, and the gap is explained by what the later worker did meanwhile.

**What it found in its first hour.**
- After a crash, 14.7 of an epoch's 19.7 s were "waiting for earlier epochs", which says nothing. Those were waiting for *another* worker to read its vnodes, so the path now names that worker.
- On 64 workers at 100,000 Courier events a second, epochs took about 900 ms, of which 150 to 450 were the epoch's own computing. Usually as much or more was spent behind
  *other epochs*: a stage can't be interrupted, so at each of 15 barriers some worker is in the middle of a later epoch.
- Its first "hot vnodes" were all numbered below 64. An operator that keeps records on its own thread addresses them to that thread's first vnode, so such time now belongs to no vnode.

**Limits.** A worker that has died can't be asked, so its part shows only as the wait for a new generation. The list is lost with the leader, which is why paths over a
second also go to its log. Delivery from the gateways is not covered.
