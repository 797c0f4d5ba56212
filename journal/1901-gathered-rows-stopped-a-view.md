# 1901: Gathered rows stopped a view

Case: `gathered_rows_stop_view`.

**How it showed.** `runaways::a_row_in_a_large_group_stops_no_view` failed now and then, when fresh memory was slow to get, with a view that took 3 µs a row under a limit of 200 ms.
The same happened with the default settings on any machine: a batch of 300,000 rows stopped `SELECT max(md5(repeat(n::text, 3000))) FROM t`, which takes 57 µs a row. Each row is meant to earn 100 µs, and a large batch is meant to stop nothing.

**Cause.** A pre-aggregate, and a filter that many views share, gather up to 65,536 rows and then work on all of them at once. But credit counts only once a batch is through, and only 1 s of it can be saved up.
So that one piece of work had to fit into `--view-cpu-limit`, whatever its rows had earned.

**Fix.** The operators work on what they have gathered each time that the rows have earned 1 s, or half the limit if that is less. The limits are unchanged, so a runaway is stopped no later.
We first limited the number of gathered rows. That also cut up the replays and the pairs of joins, which earn less or nothing, and made four tests fail.

**Test.** `gathered_rows_stop_view` in `crates/dataflow/tests/it/blame.rs` fails without the fix. The test that first showed the bug is unchanged.

**Cost.** An epoch that gives one thread over 12,000 rows is pre-aggregated in smaller chunks. Smaller epochs are not affected. On an idle machine, the cost at full speed is within the spread of the runs.
The builds took turns, without link-time optimization, and the answers were not checked. Two earlier runs of Tidewater on a loaded machine had taken 15% and 48% more CPU time.

| Thousand events a CPU-second | Before | After |
| --- | --- | --- |
| Tidewater | 785, 1,091, 1,103 | 982, 1,101, 992 |
| Courier | 14.8, 17.2, 17.5 | 15.8, 19.1, 16.2 |
