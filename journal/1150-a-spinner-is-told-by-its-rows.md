# 1150: A spinner is told by what each row costs

[1302](1302-a-wait-is-better-than-lost-rows.md) undid this fix, and [1401](1401-a-spinner-is-stopped-and-can-be-resumed.md) has brought it back.

Cases: `promises.spinner_over_retention_holds_up_all`, with `workers.fan_out_stops_view` still gone.

**How it showed.** A view over a retention took 5 ms for each of 50,000 rows, and held up its pool for minutes. [1000](1000-only-one-change-is-proof.md) had undone its stop, to spare a join with a large fan-out.

**Cause.** The trial judged either the sum of all steps, which says how many rows were sent, or one step, which is too short to pass the limit.

**Fix.** A step of 64 rows or pairs in which one site takes over 2 ms for each is a *spinning* step. A join's fan-out has none, since each pair is cheap. Only spinning steps add up, and those of an edit's replay keep their own bound.
They may take a minute for each batch that the epoch has for the view's tables, so a flood stops nothing that its batches would not stop one by one. If the largest batch would take over a minute at the pace seen, they get 10 s for each.
For that, each epoch now records the number and sizes of its batches, by table.

**Tests.** `blame::spinner_over_retention_holds_up_all` in `dataflow`. `spinner_over_retention_holds_up_all_only_until_its_steps_add_up` is back with its old workload.

**Cost.** A view over a retention that takes over 2 ms a row, and gets one batch that would keep it busy for over a minute, is stopped and loses its older rows. It would have passed in smaller batches.
No rule can both stop that view and spare it. Only a stop that keeps its state would. A view below either figure holds up its pool until it is through. `Work` has a new field.
