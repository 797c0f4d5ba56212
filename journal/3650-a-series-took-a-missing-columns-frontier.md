# 3650: A series over a join took the frontier of a missing column

The case `answers.hop_over_join_splits_windows` found it: `HOP` over a join showed each window several times, each with a part of its count.

**Cause.** An inner join yields only its left columns if nobody reads the others, but kept their frontiers. The column that a series or an `unnest` adds then had one, and the aggregate forgot open groups.

**Fix.** A node has frontiers only for the columns that it yields. Each aggregate, top-N and window function asserts that its net change has no row behind a frontier, and a failure stops its views.

**What is not asserted.** A frontier holds for an epoch's net change. A join's is spread over workers, and that of a divided epoch over steps, so neither is checked. A join's fault shows in the next aggregate.

**Cost.** One minimum over a column for each batch that such an operator emits. It was not measured.

**Tests.** `hop_over_join_splits_no_window`, those in `dataflow/src/overdue.rs`, and the fuzzer's new `clock-changes` scenarios.
