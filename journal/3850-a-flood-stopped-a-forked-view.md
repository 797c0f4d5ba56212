# A flood stopped a forked view

Found by the case `caveats.flood_stops_forked_view`, and by the audit's `flood`, which had been run without forks since.

**How it showed.** A view that takes 80 µs a row was forked off in a flood, fell behind without a bound, and was stopped at `max_lag`.

**Cause.** A fork held no producer back, and its lag alone counted as its guilt. The leader could not tell it from a view that spins, since it heard only of finished epochs, and a fork computes its whole backlog as one.

**Fix.** Workers count their advances: the end of a stage that reads input, and within a stage more rows read or a function applied to more of them. An exploding join's pairs do not count.
`Headway` makes a standstill and a pace of that. Only a standstill of `max_lag` stops a fork. `Rations` limit the tables of one that advances. A pool without backpressure is excused the lag of its backfills and replays.

| Option | Verdict |
| --- | --- |
| Give a fork `backpressure`. | One spinner would end all ingestion. |
| Hold back only from half of `max_lag` on. | A flood of twenty times the fork's pace would by then have left it ten hours of work, and no test with default settings would see a 429. |
| Hold every advancing fork to its pace at once. | A new costly view would slow the usual input, which forks exist to prevent. |
| Limit a surge at once, and the usual input from half of `max_lag` on. | Chosen. |

**Wrong guesses.** Counting only a part's first round stopped sound joins in the simulator. Presuming a pace until one was measured let a fork fall a minute behind at a `max_lag` of 6 s, so the unfinished run now bounds it.

**Cost.** A bulk load beside a forked view is slowed, and can get 429. A view that is far too slow for its usual input slows that input after half an hour, where it used to be stopped after an hour.
P29's ten seconds do not hold for the forked view, since the first seconds of a flood get in unchecked. So the audit's floods now allow it 60 s, and hold a second, cheap view of the same table to 10 s. Heartbeats have a new field.

**Tests.** `flood_stops_forked_view_only_if_that_stands_still`, the simulator's `a_flood_of_sound_rows_stops_no_view`, and those of `seal/rations.rs` and `blame/advance.rs`.
The sinks' `stopped_in_forks` had 200,000 slow rows as its spinner, and now has a row that spins.
