# 1302: A wait is better than lost rows

Cases: `workers.large_batch_stops_costly_view`, which is gone, and `promises.spinner_over_retention_holds_up_all`, which stands again.

**How it showed.** A sound view over a retention took about 5 ms a row. It was stopped for one batch of 30,000 rows, and so lost the rows that its table no longer had.

**Cause.** [1150](1150-a-spinner-is-told-by-its-rows.md) added up a trial's slow steps in order to stop a view that spins. But its spinner is the same view with 50,000 rows. Both finish, and both pass in smaller batches, so the stop rested on the size of a batch and on no proof.

**Fix.** That rule is gone. Such a view gets through its trial, and its producers are slowed down meanwhile.

**Test.** `large_batch_stops_costly_view`, in `crates/dataflow/tests/it/blame.rs`. It has the four workloads of the test of 1150, and the first of them is now expected not to be stopped.
The test of that rule with real processes is removed. Its case runs as expected to fail.

**Cost.** The view's pool waits for the whole batch, which is over four minutes in the spinner's case, unless the view is dropped. Only a stop that keeps the view's state can end both bugs.
