# 1798: A flood among large, cheap batches stopped a view

It is a regression of [1790](1790-a-spinner-is-stopped-within-seconds.md), and was shown on the simulated processor. In three runs with real processes the view was not stopped. There we could not choose which batches met in an epoch.

**How it showed.** Twelve batches of 100 costly rows met twelve of 10,000 cheap ones in one epoch. Each costly batch took 0.6 s, but the view, which was over a retention, was stopped in its trial. That breaks P57.

**Cause.** The view's pace on the costly rows was applied to the average batch. That looked hopeless, and a hopeless view had 2 s in all, however many batches there were.

**Fix.** As long as the other batches can account for the rows so far, such a view also has the limit for each batch that may be a small one. Those are the batches that are left if the rows are in as few as can hold them.

**Test.** `a_flood_of_costly_batches_gets_through_a_trial_among_many_large_ones_that_are_cheap`, in `dataflow/tests/it/blame.rs`. `spinner_over_retention_is_stopped_late` now also has ten large batches of one size.

**Cost.** A view that does spin on many large batches of unequal sizes is stopped later: after 8 s of its trial in place of 2 s, for ten batches of 4,000 to 12,000 rows.

**What remains.** A step does not know which batch its rows are from, so this is still an estimate. By the code, a flood beside one very large batch still stops a view that spins several times on each row of the small batches. It loses no rows. [2101](2101-a-flood-beside-one-large-batch.md) confirms that, and fixes a part of it.
