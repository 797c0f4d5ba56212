# 0723: Changes that outgrew a gateway

**How it showed.** A gateway of 256 MiB took up to 2,425 MiB for one large epoch (`large_epoch_outgrows_gateway`, `big_epoch_outgrows_gateway`), for a subscriber who resumed (`resuming_outgrows_gateway`),
and for 64 live queries over the same changes (`live_queries_outgrow_gateway`).

**Cause.** Workers answered a question for changes with all of them, and the gateway claimed memory only after it had received or copied them.

**Fix.** Large changes are read in pages, once their memory has been claimed. [0234](0234-large-epochs-in-a-gateway.md) has the design.

**Tests.** Those in `crates/freshet/tests/it/large_epochs.rs` whose comments name the cases.

**Cost.** An epoch that does not fit is skipped, and its subscribers get a snapshot.
