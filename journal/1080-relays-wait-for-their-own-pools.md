# 1080: A relayed snapshot waits for its own pools, and is not begun in vain

**How it showed.** A review of [0821](0821-a-view-that-outgrows-its-gateway.md) and [0901](0901-relays-read-one-at-a-time.md) found three bugs.
- A relay from a pool without workers kept those of all other pools waiting, and a subscriber who resumed on that pool got half a message in place of `progress` (`dead_pool_blocks_relays`).
- A subscriber who also followed a view of a lagging pool lost her connection at each attempt, for as long as the lag lasted (`relay_beside_lagging_pool_is_cut`).
- Of five subscribers who read wide rows at 10 MB/s, two lost their connections (`slow_reader_cuts_other_relays`).

**Cause.** A relayed message was begun without asking whether the workers could read its epoch. All relays shared one turn, which a read kept for up to 30 s. A relay that found no room for 3 s gave up.

**Fix.** The workers are first asked to keep their present epoch (`delivery/src/keeper.rs`). The message begins once they have agreed and all of the subscriber's views have come that far. A read that has had no answer for a second holds up only the reads from
its own pools. A relay waits for its turn and for room for as long as its workers keep the epoch.

A change of members in the middle of a relay still closes the connection, because the new owners can't read an epoch before their checkpoint. The client never gets a whole message with rows missing.

**Tests.** `dead_pool_blocks_relays` in `relay.rs`, those in `crates/delivery/tests/it/relays.rs`, and `relay_beside_lagging_pool_is_cut` in `crates/freshet/tests/it/large_epochs.rs`.

**Cost.** A relayed snapshot takes one more round trip. A pool keeps its undo records while such a subscriber waits for another pool, as it does for a transaction. Each pool that takes over a second to answer can have one more set of pages on its way.
