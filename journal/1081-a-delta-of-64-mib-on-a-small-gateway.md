# 1081: A small gateway gives a delta for an epoch of 64 MiB

**How it showed.** With `--memory 256MiB`, an epoch that changed a view by 48 MB gave its subscribers a snapshot (`big_epoch_forces_snapshot`). And one subscriber with a filter took such a gateway to 884 MiB,
when an epoch had two million narrow rows with different values (`filter_on_unique_values_outgrows_gateway`).

**Cause.** A delta took three times the size of its changes, beside the ring's copy, so epochs of over 32 MiB were skipped. Rows were divided for filters into one group for each value, of about 400 bytes.

**Fix.** One epoch of a view is a net change already. If it is large and the budget is short, its delta is *lean*: one copy of the rows, whose JSON each subscriber writes for herself. The deleted keys are sorted in parts.
A base that such an epoch has overtaken is served at its own epoch. Only the first 32,768 values get a group, and the other rows go into buckets by their hash (`delivery/src/groups.rs`). The filter's case now peaks at 162 MiB.

**Tests.** `big_epoch_forces_snapshot` in `crates/freshet/tests/it/large_epochs.rs`, and `filter_on_unique_values_outgrows_gateway` in `groups.rs`.

**Cost.** A lean delta costs CPU time for each subscriber. Three epochs of 60 MB took the gateway to 345 MiB, where their snapshots had taken 310.

**What still stands.** A gateway holds an epoch's changes whole, so several large ones at once do not fit (`big_epochs_together_force_snapshot`). A live query that selects over 4 MiB from an epoch of over 32 MiB starts afresh, as it did.
The cure is to relay deltas from the workers, as snapshots are. That needs two passes and each subscriber's own set of keys, and has not been tried.
