# 1311: Three sound views over a retention that are still stopped

Cases: `workers.large_batch_stops_costly_view`, `workers.series_step_stops_view`, `workers.chance_deaths_stop_wide_view`.

A review of 1150 to 1152 reproduced what those pages name as their costs. Each of these views is stopped, and so loses the rows that its table no longer has. Each passes with a smaller batch, or without the deaths.

- A view takes about 5 ms a row, and gets one batch of 30,000 rows. It counts as a spinner.
- A view makes 2.5 million numbers of each row with `generate_series`, and gets 100 rows. A step of its trial has 64 of them, and only functions of text show that they are getting on.
- A view makes 10 kB of each row, and its worker is killed eight times during one batch. The deaths count as proof.

[1302](1302-a-wait-is-better-than-lost-rows.md) has since fixed the first. The others are known issues, and no fix was tried. The second could be fixed by steps that begin with one row, and grow while they are quick. The others need a stop that keeps the view's state.

A join of 400,000 pairs, of which 10,000 take milliseconds, was not stopped. Nor were three `count(DISTINCT ..)` over one batch of two million rows, on a worker with 128 MiB.
