# 0821: A stream outlives its view's outgrowing the gateway

**How it showed.** A subscriber who needed a snapshot after her view had grown beyond the gateway's memory got `end` with `view_failed`, though the view was running. Clients take that as final (`grown_view_ends_its_stream`).

**Cause.** A gateway holds a snapshot whole, and reported one that did not fit as a failure of the view.

**Fix.** She keeps her epoch and gets `progress`, as in a stall. The gateway tries again every 10 s, and its status names the view and the remedy. She goes on by herself when the view shrinks, or when she reconnects to a larger gateway.
She gets no rows until then. We did not pass the rows on page by page, because the workers keep an epoch readable for less time than a slow client needs.

**Test.** `a_gateway_keeps_to_its_memory_whatever_one_epoch_changes` in `crates/freshet/tests/it/large_epochs.rs`.

**Cost.** While she waits, the gateway reads as much of the view as fits, once in 10 s.
