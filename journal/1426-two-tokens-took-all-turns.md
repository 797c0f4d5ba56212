# 1426: Two tokens took all turns

Case: `security.two_tokens_take_all_turns`.

**How it showed.** Beside two tokens with 64 slow queries each, a third could not scan a table of one row, nor finish a query that needed a few time slices.

**Cause.** [1543](1543-one-token-took-all-turns-and-seats.md) gave each token half of the turns to read. Two could also hold all 128 threads for long statements. And the cores went to statements in rotation, so a token got as many shares as it ran statements.

**Fix.** All three are now `Permits` (`gateway/src/sql/fair.rs`). A client, which is a token or a JWT's subject, waits with only one request at a time, so clients are served in rotation. There are 32 spare turns and threads, of which a client may hold two.
It takes 16 clients to fill those too, and then another waits only until each has been served once.

**Tests.** `two_tokens_take_all_turns` in the gateway's `limits.rs`, and those in `fair.rs`.

**Cost.** Up to 96 queries read from the workers at once, in place of 64, and there can be 32 more threads. All administrators together count as one client.
