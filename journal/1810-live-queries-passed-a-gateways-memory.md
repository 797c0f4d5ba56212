# 1810: Live queries took a gateway past its memory

Case: `delivery.live_queries_pass_memory`.

**How it showed.** Six live queries followed epochs of 38 MB, beside pollers who were behind. A gateway of 256 MiB took 460 to 550 MiB, where 456 are allowed.

**Causes.** A profile of the heap at its peak showed two.

- Of 499 MiB, only 225 were allocated. mimalloc returns a freed block of under 32 MiB after a delay, and only in the course of other work. A gateway that copies large buffers gives it too little of that.
- Up to 400 MiB were allocated at other times. A query that was behind computed the changes of all epochs up to the newest before it claimed any of them, so their size had no bound. The rows that a scan had found were unclaimed while the query was loaded.

**Fix.** Once a gateway has reached half of its `--memory`, blocks of 256 KiB or more go back to the kernel as soon as they are freed.

A query claims its changes epoch by epoch, and goes no further once its subscriber has a sixteenth of the budget for delivery to take. She gets those as one delta, and the next at once.
The changes that are computed again for one who is behind the query's other subscribers are claimed too. If they do not fit, she gets a snapshot.
While memory is short, queries that stand still let go of the changes that have been taken. The case now peaks at 270 to 320 MiB.

**Tests.** `live_queries_pass_memory` in `crates/freshet/tests/it/large_epochs.rs`. `live_queries_go_on_a_few_changes_at_a_time` in `crates/delivery/tests/it/streams.rs` checks every message of such queries, under faults and shortages.

**Cost.** Such a gateway has a page fault for each page of a large buffer, which we did not measure. A reader who is far behind gets more deltas.
On a full gateway she can get a snapshot where she used to get a delta at the price of unclaimed memory, which is part of the known issue `one_message_outgrows_full_gateway`.
