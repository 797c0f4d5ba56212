# 0861: Holes in the trial

A review of [0521](0521-a-stop-needs-proof.md) found two ways to lose a harmless view over a retention, and three ways for a harmful one to hold up its pool.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A batch stopped an outer join whose condition takes 1 ms. | The join tested 4,096 pairs at once, and only emitted rows began a step. | In a trial it tests 64 at a time, and each such group is a step. |
| A batch whose rows each joined 1,000 stored ones stopped a `count(*)`. | Only 256 pairs for each record were in steps of their own. | Up to 4,096 pairs of each change get fresh CPU time. Their memory still adds up. |
| A view that took 5 ms for each of 50,000 rows held up all others for minutes (`spinner_over_retention_holds_up_all`). | Nothing bounded the sum of the steps. | That may be five times the limit, at least 10 s, plus 0.5 ms for each row. |
| An exploding outer join that matched nothing was never stopped. | Pairs were counted after the condition, so each empty batch began a step. | They are counted before it. |
| The kernel killed the workers again and again during a trial. | No step was large enough to name a suspect. | A view that has taken the worker past its budget is one. |

**Tests.** One for each, in `runaways/proofs.rs`, among them `spinner_over_retention_holds_up_all_only_until_its_steps_add_up`.

**Cost.** A spinning view over a retention delays its pool by about 15 s. One that takes over 0.5 ms a row is stopped if one thread needs more than 10 s beyond that for one epoch.

**What still stands.** `fan_out_stops_view`: a large batch whose rows each join more than 4,096 others stops its view, although small batches would pass. Any bound on a trial has such a case, and without a bound one view can hold up its pool for hours.
Only a stop that keeps the view's state and its later input would end that.

`trial_keeps_killing_workers`: if the kernel kills a worker that is still within its `--memory`, the trial names no suspect. To name one sooner would let a few chance deaths in a large epoch stop a harmless view.
