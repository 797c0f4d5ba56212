# 0821: A view that is larger than the gateway is relayed

**How it showed.** A subscriber who needed a snapshot after her view had grown beyond the gateway's memory got `end` with `view_failed`, though the view was running. Clients take that as final (`grown_view_ends_its_stream`).
A new subscriber was refused (`running_view_is_called_failed`).

**Cause.** A gateway held every snapshot whole, to share it, and reported one that did not fit as a failure of the view.

**Fix.** If her views do not fit, alone or together, the workers are asked to keep the epoch readable, and the rows are passed on a page at a time as she takes them (`delivery/src/relay.rs`).
If the rest can't be had, her connection is closed in the middle of the message, so she resumes from the last whole one. The refusal and the `end` are gone.

We first let her wait, with `progress`, until the view fitted again. That left her with stale rows for good.

**Tests.** `a_gateway_keeps_to_its_memory_whatever_one_epoch_changes` in `crates/freshet/tests/it/large_epochs.rs`, and `running_view_is_called_failed` in `crates/gateway/tests/it/live.rs`.

**Cost.** Such a snapshot is read from the workers once for each subscriber, and they keep its epoch for as long as that takes, up to ten minutes.
