# Four faults of the forks' rations

An independent test of [3850](3850-a-flood-stopped-a-forked-view.md) found them. The cases are in `audit/cases/rations.py`, and each has a test of its name in `seal/rations.rs`.

| Case | Cause | Fix |
| --- | --- | --- |
| `spinner_after_slow_row_closes_its_table` | Past half of `max_lag`, a fork counted as advancing for twice its longest pause. After one slow row, an endless one closed its table until the stop. | It counts so for 1.5 s. Longer pauses add up to its standstill, and a function of text advances with each row. |
| `new_leader_forgets_standstill` | The standstill was only in the leader's memory. | Workers report how long they have computed without advancing. |
| `flood_of_fork_holds_other_tables_back` | Batches waited 6 s for a ration that could never take them, and filled the gateway's buffer. | Such a batch is refused at once. |
| `slow_fork_lets_whole_flood_in` | A fork of under 2,000 rows a second limited no surge, so 30 s of flood were eight hours of its work. | It does once it has work for half of `max_lag`. |

The audit's `flood_on_new_leader` then failed beside a compiler: whenever the starved fork paused for 1.5 s, the whole flood got in. A surge that is being held now stays held for 10 s more.

**Cost.** A view that takes over two seconds for each row holds producers back only part of the time, and is stopped once the rest adds up to `max_lag`.
