# 3300: The promises of the new features, and one wrong answer

Somebody who had written none of the code added P122 to P139 and thirteen scenarios, and ran the suites that had not met `66b202cc`. All ran on five cores of a machine whose load was 40 to 170, so no time here is a measure of speed.

## A pool lacked late rows

The audit's `moving_views` showed two pools that disagreed, with 94 and 98 rows. We first looked for doubled rows, but the smaller number was the wrong one.
A team no longer got the input of tables that its views did not read. Yet a backfill and a query read a table's late rows from that team's state.
We could have replayed them from the log in a backfill, but queries would still have lacked them. Each input already says whether it has late rows, so a team now gets those inputs of every table.

## The other failures

| Check | Cause | Outcome |
| --- | --- | --- |
| `stopped_table` | A filtered scan read sixteen pages from disk before each stage. Epochs took 2 to 3 s, and a backfill did not end in 90 s. | It reads one page of rows on disk. |
| `stopped_table` | A slower pool met the large batch only after `RESUME`, and stopped the table again. | That statement counts for it too, once. |
| `large_transactions` | See [3301](3301-unwritten-blocks-hide-the-overhead.md). Another run met `slow_workers_restart_large_epoch`. | One run has passed since. |
| `drivers` | asyncpg raises an internal error between an idle connection's `FATAL` and its end. PostgreSQL gave the same. | The check accepts it beside a harmed gateway. |
| `wrong_clocks` | The oracle let rows from the cluster's future move the watermark. | It bounds the watermark by the epochs' times. |
| `busy_backups` | It held a backup's reads for three deletions, which the lease defers, until the backup gave up. | It waits for three rounds of the collector. |
| `flood`, `flood_on_new_leader` | The costly view is forked off, and holds no producer back. That weakens P29. | They turn forks off. `flood_stops_forked_view` shows the default. |
| `long_sleepers_in_a_hurry` | Epochs came steadily, but at 15 a second, and it needs 2,500 within 150 s. | Open. It failed twice, and the first release passed once, on less busy cores. |

Nobody else has yet read the four changed checks.

Of 30 outside tests of fleets, five missed a time limit, and none gave a wrong answer. Two of those passed in a second run on less busy cores. A one-way partition cost 2.0 to 2.2 s, and 2.2 s on the first release. A poisonous view cost 2.2 to 2.4 s, and replacing workers with state on disk 4.2 s.

## Four known issues that seemed gone

All four stand. Two cases had gone blind, since their view was now forked off and they did not wait for it. The two of slow workers need a crowded machine, where they stood in five runs of five.

## The rewritten fault tests

- The tests of blame have eight times their old limit, and an exploding join is costly at an eighth of it. So they are as strict. Those of trials went with trials.
- `spinner_on_swapped_memory_holds_up_its_pool` allowed 16 s. It now allows the promised 2 s, and stands.
- `forked_flood` timed the other views only after the fork. `forks` now times them through it.
- The test of a worker's budget beside a runaway changed its view. By hand, the old view took 409 of the 456 MiB allowed.
- The test of a view that kills workers which can't swap was deleted, and has no exact successor.
- The simulator's client now pauses after the faults for a pool without backpressure. That is lighter, but no promise covers such a pool's pace.

## Open questions

- With seed 3303, `policies` got one 403 that it does not expect, and `stopped_table` ended before it checked P59.
- A backfill's steps shrink when epochs are slow, even if something else makes them so.
- Should a fork that makes progress hold producers back?

## The last runs before the second release

They found no lost batch and no message out of order. The machine was crowded, so `check.py` did not judge its time limits.

| Checker | Result |
| --- | --- |
| `audit/promises/check.py` | 58 of 62 scenarios passed in the worse of two runs. `policies` got one unexpected 403, and `stopped_table` ended before its main check. In `resumed` a worker took 1 MiB too much, and in `moved_source` one that was told to leave did not exit by itself. In the other run, a subscriber of `resumed` got a needless snapshot. |
| `audit/run` | 65 of 66 scenarios passed. `long_sleepers_in_a_hurry` missed a time limit. |
| An outside acceptance checker | All 8 scenarios passed. |
| 30 outside tests of failing fleets | All answers were right. Three missed the limit of 2 s, with 2.0, 2.2 and 4.2 s. |

Besides the failures above, these promises did not hold, or were not checked.

| Promises | What they say | Result |
| --- | --- | --- |
| P12 | A table that follows PostgreSQL takes transactions of any size. | One that is larger than memory can take minutes on a crowded machine. |
| P29 | Acknowledgements stay within 10 s of the results. | A view that is [forked off](../docs/explanation/forks.md#when-a-fork-holds-producers-back) has a wider bound. |
| P36, P39 | Results are fresh within 2 s, also beside a slow worker. | Beside a slow worker they took up to 2.3 s, under a load that left this unjudged. |
| P58 | A costly view delays the others by at most 2 s. | One that filled memory took 2.2 s, and one that spun on swapped memory over 4 s. |
| P44 | All of this holds at 300 workers and 2M events a second. | Not checked here. See [the runs on many machines](../docs/explanation/scale.md). |
| P92, P103, P106, P108 to P110 | The examples work, clients mark old rows, sources' values and time zones are kept, and backups and copies are safe. | Left to the project's own tests. |
