# 1151: One endless call, or many costly ones

Cases: `workers.first_flood_stops_view`, `workers.costly_step_stops_view`.

**How it showed.** Twenty batches of 50 rows stopped a view that takes 7 ms a row. And one batch of 100 rows stopped a view over a retention that takes 50 ms a row, which lost its older rows.

**Cause.** The supervisor saw only that an operator had worked for 2 s on some rows. That looks the same for one endless call and for many that end.

**Fix.** A function counts each text that it begins on. So the supervisor knows how much time went into calls that have ended, and that took at least 5 µs each.
That time may pass the limit in proportion to the epoch's other batches, unless the largest batch alone would need more than the limit for one such call on each row. In a step of a trial it may take the step to five times the limit.
An endless call gains nothing, and neither do cheap calls on rows that a view has made. Nor do other batches excuse an epoch that is mostly the replay of an edit.

**Tests.** `blame::first_flood_stops_view`, `a_flood_does_not_excuse_the_costly_replay_of_an_edit` and `blame::costly_step_stops_view` in `dataflow`.

**Cost.** One more increment for each text that a function reads. A runaway that is made of costly calls is found later if its epoch has many batches of like size.

**What remains.** Only functions of text are counted. A view whose milliseconds go into rows that it makes, as with `generate_series`, is judged as before.
