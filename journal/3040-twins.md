# Twins: twin A is the team, and twin B is disposable

## The problem

A team computes in lock step, so each fault of a worker stalled it for a second or more. A silent worker alone costs the failure timeout. No faster recovery can bring that under a second, but a second replica can.

## What was built

- **The twins are not equals.** A alone stops and forks views, and only its checkpoints serve splits, stopped views and sinks. B is a copy of A's ledger state without members, made by one record. Whenever their stops would differ, B is closed and copied again. So no stop has to be agreed on, and closing B is always safe.
- **A pool has two sides, and each has a dealer of its own.** The dealer hardly changed. A side is a set of whole machines.
- **Every gateway reads every epoch from both twins**, as it already did from two pools. The first adds it to the ring, and the second is compared. Other questions go to both, and the first whole answer counts.
- **Admission, sealing and backfills ask the twin that is ahead.** When twins end while A is behind, as after the loss of A's machine, B serves until A has caught up on B's own workers.

## Options that were not built

- *Asking both twins for the next epoch, and dropping the slower answer.* That needs no change in delivery, and moves as many bytes. But nothing would be compared, and a frozen twin would collect a question for each epoch.
- *Equal twins, of which either may survive.* A first team's twin A has the seat by which every worker is connected, and each stop would need a common checkpoint.
- *Keeping only each team's two twins apart,* in place of two sides. Three equal machines would be used better than with sides of two and one. But each transfer of a worker would need a search.
- *Only one twin saves.* State depends on placement, so B could not mix its survivors' state with vnodes from A's checkpoint. Each join, leave or crash in B would reload all of B, and B could not spill. We only made both save less often: a twin may have 1.5 s to replay in place of 0.5 s. Together they write 1.5 times what one replica does.
- *Sinks that follow the twin which is ahead.* A stop takes effect at A's checkpoint. If a sink had sent later epochs from B, the gap in A's backlog would send them again. A would have to adopt B's checkpoint first, in restores too. So sinks wait for A.

## The thresholds

Courier's 1,200 views ran on four workers, as one replica and as twins of two, for 24 s. These are single runs on five cores of an overloaded machine, and no oracle checked them. Busy shares are wall time, over the second half.

| events a second | one replica: mean busy | p99, ms | bytes written an event | twins: busiest | p99, ms | bytes |
| --- | --- | --- | --- | --- | --- | --- |
| 7,000 | 48% | 562 | 356 | 67% | 695 | 521 |
| 10,000 | 51% | 959 | 401 | 86% | 1,032 | 645 |
| 13,000 | 57% | 1,000 | 442 | 91% | 2,569 | 664 |
| 20,000 | 76% | 1,608 | 445 | 95% | 4,003 | 691 |

The knee lies between 86% and 91%, so twins end at 90%. We had expected halving the workers to double their load, and to need a threshold of a third. It rises only 1.3 to 1.5 times, since epochs lengthen and fixed costs do not double. So twins are made up to 50%.
Fixing epochs at 100 or 150 ms made both layouts less fresh at 7,000 a second (733 and 868 ms), so the pacing stayed as it was.

A step from idle to 30,000 a second ended the twins about 2 s after results had begun to lag, and the move took 1.8 s more. The lag peaked at 1.5 s. So a sudden flood is felt, and only a load that grows is met in time.

## Faults

| run | worst freshness |
| --- | --- |
| 24 workers in six twinned teams, Courier at 2,000 events a second; a kill, a freeze, a slow worker, a join and a leave; 100 views checked against DuckDB | 0.60 s, with a p99 of 0.43 s |
| the scenario `twins`: 24 workers at 5,000 rows a second; each of those faults in each twin; every message checked | 0.28 s |
| the same: all of side B, and then all of side A, frozen for 12 s during a `CREATE` | 0.15 s and 0.56 s |
| the simulator's drills with a fault of a worker | 0.3 s |

Five exploding joins beside the load of that scenario delayed the other views by 2.5 s, in one run. Both twins meet such a view at once.
The scenarios `sinks`, `transactions` and `policies` passed once each with forced twins. So did about 2,100 new seeds of the simulator, of which about 80 split teams or forked views.

Ties in a top-N and in `row_number`, and a view that goes in and out of error, gave equal changes on two and three members.

## Hundreds of workers on five cores

A hundred workers ran as three twinned teams with the default settings, and all 27 views were right after a kill and a freeze. The p99 was 5.6 s, for lack of CPU.
Three hundred started and made twins of 150, but lost members and fell behind in all four runs that we let end, even with slower epochs and a longer failure timeout. Their profile is flat: ticks, heartbeats and lookups of the leader, with cold caches.
We made resting seats tick slowly and spins back off, since both grow as a machine gets crowded. That was not enough, and we did not measure its gain by itself.

## Wrong guesses

- Six teams on 24 workers leave some twins one worker. That worker had no peer to be slower than, so it is now compared with a member of the other twin.
- A leader panicked in about one simulated run in a hundred. One entry closed a twin and sent a status, which looked for a stand-in among all crews.
- With the real patience, most of the simulator's runs had twins for only a few seconds. Two thirds of its seeds now force them.

## Open questions

- Nothing was measured at 160,000 events a second or on several machines. Twins exist at 2M a second on 300 workers only if an event costs one side under about 50 µs, with the load even.
- `1000002020 --forks` ran out of time in two merges that did not catch up with the client, with no wrong row.
- A split, a fork and a poisonous view all replay from A's checkpoint, which is now older.
- Lookups and the first pages of snapshots cost twice as much. Asking the second twin only after a delay would save that.
