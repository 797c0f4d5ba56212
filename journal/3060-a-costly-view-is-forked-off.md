# A costly view is forked off

**The problem.** A view that spun held up its team until it had been proved to be a runaway, and was then stopped. A wrong stop cost a user a view, so the proof had to be careful: credits for rows read and for past epochs, a trial in smaller steps, and a rule for views that can't be rebuilt. Care took time. Five spinners at once held up a bystander for 6.6 s, a view that was merely slow held it up for good, and seven known issues were cases in which the proof was late or wrong.

**The decision.** We made the wrong guess cheap, and deleted the proof. A lane that finds a view costly halts the generation and names the view. The leader opens a *fork*, which is an ordinary team named after its parent and the generation, such as `default/f8`, from a loan of the parent's checkpoint. The parent steps back and goes on without the view. The fork takes seats on the parent's workers at a low priority, slows no producer down, and has no twin. The organizer merges it back as it does any team.

**The ledger forks, and the catalog adopts.** A split is planned by a gateway and takes effect in a new epoch. That can't help here, since the epochs that are sealed already have the old catalog, and the parent must get through them. So the fork is a record of the ledger. Until the catalog knows of it, both teams run the parent's plan, and each leaves out the other's views as it would stopped ones. The sealer takes no other change of the catalog until one has adopted the fork, which keeps that state short and rules out plans made in ignorance of it.

**What is still a stop.** Each is a fact: the view does not fit in memory in a fork that takes 64 rows at a time, the disk is full, the fork is past `max_lag`, or workers keep dying in the view. A team has at most 32 forks, and stops what would need another.

**Thresholds.** A view is costly after a quarter of `--view-cpu-limit` plus 25 µs for each row read, on one lane. In an epoch that one fork has made late, an eighth of that is enough, so five culprits cost little more than one. A fork is merged once it has been cheap for 5 s, and that time doubles with each fork of the same view, so a view that is costly now and then comes to stay apart.

## Figures

All are single runs by the clock, on four cores of a machine that was busy with other work.

| A bystander's longest wait | Before | With forks |
| --- | --- | --- |
| Five spinners at once, on two workers | 6.6 s | 1.0 s |
| One slow row under `freshet up`, with sinks | | 1.2 s |
| A slow view over a retention gets 300,000 rows | as long as the view took | 2.1 s |
| A join spins on 560 MB, in a worker of 32 MiB that swaps | over a minute | 10 to 11 s |

The last is late because the time that went into swapping was hardly charged to the view.

The next table has the worst lag of the sound views of a whole workload on four workers, while one view turns poisonous. The target was 2 s.

| The view | Tidewater before | With forks | Courier before | With forks |
| --- | --- | --- | --- | --- |
| Spins | 2.6 s | 1.6 s | 3.4 s | 1.1 and 1.4 s |
| Fills memory | 1.4 s | 1.5 s | 1.5 s | 1.2 s |
| Is created as a cross join | 3.9 s | 1.7 s | 3.7 s | 2.2 and 2.9 s |

Courier's cross join misses the target. Finding it took 0.9 s, and the parent then needed 1.7 s to step back and catch up, on cores that were all busy. Lifting the stops that stand for the forked views takes a second step back, which cost another 0.6 s.

## What went wrong

- The simulator found that a fork of a fork must inherit the epochs that its parent has skipped ([3061](3061-several-epochs-as-one.md)). Otherwise the two disagree about a view at the epoch of the handover.
- At first a catalog could not adopt a fork during a backfill, which is just when a new cross join is found. Now the fork gets a copy of the backfill.
- A spinning fork never gets to load vnodes ahead of a move, so it held up the drain of a worker. Nothing waits for that now.
- We guessed that a new fork, by loading its state, keeps its parent from catching up. Making it wait for up to 2 s gained nothing: Courier's cross join gave 2.6 s twice. We took that out again.
- Two seeds of the simulator ran out of time with no wrong row. In the one that we traced, steps of 8 rows kept a fork overloaded, so it was rightly never merged. The scenario's load now ebbs after the faults.
- We guessed that thread time alone would do as the measure. With four workers on four busy cores, half a second of it took 1.2 to 2.5 s by the clock. A join that explodes now needs only half of the allowance once the whole has passed on the clock.

## Limits and open questions

- Could a parent lift those stops without stepping back?
- A fork shares its workers' processes, so a view that kills a process still does so three times. A process for each fork would end that, and the allocator's accounting with it.
- A fork that is made during a backfill, or just after DDL, loads all of its parent's state before it drops most of it.
- A sink gets nothing while its view is forked off. [3070](3070-a-review-of-forks.md) says what it gets afterwards.
- Each fork closes the parent's second twin, which is opened again from a checkpoint.
- In an epoch of 60,000 rows a lane or more, the first culprit takes the whole limit.
- Forks have not been tried on more than a few workers. How often is a sound view forked off on a large cluster near its capacity?
