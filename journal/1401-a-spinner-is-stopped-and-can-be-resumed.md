# 1401: A spinner is stopped, and `RESUME` gets it through

Cases: `promises.spinner_over_retention_holds_up_all`, `workers.large_batch_stops_costly_view`, `workers.series_step_stops_view`.

**How it showed.** A view over a retention took 5 ms for each of 50,000 rows, and held up its pool for minutes.

**Cause.** [1302](1302-a-wait-is-better-than-lost-rows.md) had taken out the rule of [1150](1150-a-spinner-is-told-by-its-rows.md), since a stop lost the view's older rows. Since [1400](1400-a-stop-keeps-the-views-state.md) it loses none.

**Fix.** That rule is back. But the kept rows are of no use if the same batch stops the view on each `RESUME`. So a view that is being resumed is not stopped for spinning,
and its trial gives it the rows that it has missed one by one. Only a row that passes a limit by itself stops it again.

We kept the trial of [0521](0521-a-stop-needs-proof.md). It is what gives a resumed view its small steps, and without it views that get through a costly batch today would be stopped.

**Tests.** `spinner_over_retention_holds_up_all` in `dataflow` and `spinner_over_retention_holds_up_all_only_until_its_steps_add_up` in `freshet` are back as they were before 1302.
`large_batch_stops_costly_view` and `series_step_stops_view` in `dataflow/tests/it/blame.rs` stop such a view, resume it, and count its rows.
The two cases of those names forbade any stop, because it lost rows. They now allow one, since the view does pass the limit of CPU time, and demand every row after `RESUME`.
An independent review noted that they are thus less strict about the stop. A second one found that the old demand was wrong: each of these batches takes its view many seconds of CPU time in one epoch,
for which the contract has a view stopped, and `spinner_over_retention_holds_up_all` demands a stop for the same load. No rule can satisfy both.

**Cost.** Such a view needs a `RESUME` where its pool used to wait. During that its pool does wait, for a few thousand rows at a time. An epoch again says how many batches it has for each table.
