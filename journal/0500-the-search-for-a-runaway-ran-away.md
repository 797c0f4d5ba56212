# 0500: The search for a runaway ran away

Cases: `dashboards.replan_wedges`, `dashboards.edit_during_replan_wedges`.

**How it showed.** With Courier's 1,200 views, an automatic replan stopped all results for good, and a restart did not help.

**Cause.** To name the views of an operator, the supervisor walked the graph, and for a replan's new operators it walked all of it. A review of one epoch
did that for thousands of operators. Its own time was charged to the epoch, which called for the next review at once. The epoch was in the log, so every replay did the same.

An earlier change hid the wedge: it remembered some answers, and replans became rare. But the other walks remained, also on the worker's main thread. Reviews of memory were still charged to
a view, and the watchdog could take a long review for a stuck view. And a process that was frozen during a review put off the next one for ten times as long.

**Fix.**
- `Wiring` finds the views of all operators in one pass, when the circuit is compiled.
- Every review, of time or of memory, is measured on the thread's CPU clock. That much is taken off what the watchdog charges, and the watchdog leaves a reviewing thread alone.
- The next review comes after ten times as much work, or after 4 bytes have been allocated for each nanosecond. So the share of reviews is bounded for any graph.

**Test.** `courier::replan_wedges` in `dataflow` carries all 1,200 views through a replan of over 5,000 operators, and edits every dimension row inside the backfill. The processor is
simulated: each interruption point counts as 200 µs, and a review as that much for each site. It checks the share of the reviews, that nothing is stopped, and every view's rows.
The two cases no longer came to a replan, so they now edit dimensions until one begins, and fail if none does.

**Cost.** Each thread keeps a list of views for each operator that has several readers.
