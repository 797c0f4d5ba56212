# 1503: A wide row is sent in pieces, and stalled subscribers' chunks are counted

**How it showed.** One row with 457 MiB of JSON took a gateway of 256 MiB to 670 MiB (`wide_row_outgrows_gateway`). So did thousands of subscribers who stopped reading in the middle of a snapshot (`stalled_subscribers_outgrow_gateway`).

**Cause.** A row's JSON was written whole, and may be six times as large as the row. Every worker could send a page with such a row at once. And each subscriber held a chunk of JSON that nothing counted.

**Fix.** A row of over 128 KiB is written by a thread that waits for its client after each piece, in subscriptions and in replies to SQL (`delivery/src/wide_rows.rs`).
A worker only announces a page of over 4 MiB, and a gateway fetches such pages one at a time. Chunks are counted, and when they have taken the free memory the next waits while stalled readers are cut off (`chunks.rs`).

**Tests.** Both cases are in `delivery/src/snapshot.rs`. `a_wide_row_comes_in_pieces_unless_the_gateway_can_not_hold_it` is in `crates/gateway/tests/it/subscribe.rs`.

**Cost.** A large page takes one more round trip, and its worker reads it twice. A gateway must still hold the row itself, twice while it arrives. So it refuses one of over half its `--memory` with `row_too_wide`, which ends a subscription.
It used to pass its memory by several times that row. PostgreSQL's protocol gives a row's length first, so there the row and its text must fit together.
