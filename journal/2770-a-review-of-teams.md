# A review of teams: a team's decisions about workers must look at its pool

## What held

Four runs on real processes went back and forth between two or three workers and eight, with teams from six. They killed the leader, a worker or both just after most splits and merges began.
A client meanwhile wrote to five tables in one transaction, three of them with a retention of a second, and compared 9,211 answers with a model of its own. None was wrong, and no read failed.
It used `TRUNCATE`, `ADD COLUMN`, renames, `CREATE OR REPLACE`, a token under a policy, views across teams, views of keyed tables that their team lacked, and stops with `RESUME`.

These gave right answers too, each in one run:

- A keyed table was stopped in all teams, or only in those that were split off. It was resumed, and then a view over a retention that reads it.
- A team began to read a table whose watermark had moved while it ignored that table. Each late row was counted once.
- A view moved from a team to another pool and back.
- 24 workers in five teams were restarted as three with enough memory. They were one team after 30 s.
- A pool of 20 split while one table's views had 1.3 GB of state. Their team began on four workers of 128 MiB, and got ten after 25 s. The slowest write and read took 1.7 s.

## What did not

**Each team judged the survivors' memory by its own state.** Admission adds a process's seats up, but recovery did not. When 24 workers of 64 MiB came back as three, five teams each found that they fitted.
The workers swapped, missed their heartbeats and were given up in turn for the 40 s that we watched, and `problems` was empty. One team waits and says how much memory it needs.
While every worker serves all teams, each team now counts the others' state and former members too. The same restart says "the state needs 460 MiB", and recovers when workers are added.

**A team whose members all got SIGTERM let them exit at once**, since it knew nobody to hand over to. The workers that it had been dealt had not called yet. Of 21 leavers, 15 were gone within 5 s, and three of five teams had to recover as from a crash.
The dealer puts a machine's workers into one team, so draining one machine is enough for this. The leavers now wait if any worker that stays is dealt to the team. The same 21 then left within 10 s, with no recovery.

**A team that was behind could go without a whole checkpoint.** It was ordered to save the newest epoch, and every pause within an earlier one replaced that order. A split and a loan need a whole checkpoint.
That is the likely reason why a split waited for 120 s in the simulator (`910113 --teams`). After a pause, a team now saves the end of that epoch too, unless it has saved the one before.

**The leave that moved 2,048 vnodes was the checker's mistake.** Checkpoints can be 5 s apart, so a crash soon after a join goes back to the join's checkpoint, and both have the same epoch. That was so in six runs of six.
If no poll fell between that crash and the next leave, the judge took the crash for older than the last placement. It now sees that the crashed worker still owned vnodes there.
The judge had also become laxer with teams: it took any multiple of 4,096 owners, and skipped a join if a team came or went. It now takes each team by its name.

## Open questions

- The simulator's `--teams` failed 3 of 350 new seeds before these changes, none with a wrong row.
  - `910113` still runs out of time. Its client writes faster than a pool without backpressure computes in steps of eight rows, and the pool is 80 s behind and advancing. `920161` looked the same, and now passes. The client should keep the pool's pace.
  - In `920176` a subscriber that was held up for over 20 s got a snapshot after its team had been merged and closed. A merge does not seem to carry the recent changes over, and the closed team answers for only 5 s.
- A new team starts without regard to the size of its state, which nobody knows for each table.
- A keyed table that is made after a split is copied in every team, however large it grows.
