# 1101: Idle connections filled a gateway

**How it showed.** Without a token, 18,000 connections that sent 60 bytes took a gateway of 256 MiB to 606 MiB, and to 875 MiB on PostgreSQL's port. One token's 18,000 waiting fetches took it to 623 MiB.

**Cause.** Each takes 25 to 50 kB, and only the limit on open files bounded their number.

**Fix.** A gateway keeps one idle connection for each 128 KiB of `--memory`, and closes the oldest to let a new one in (`gateway/src/listener.rs`). A reply to a client with a grant is completed first. A token may have one open request for each 64 KiB. Streams count towards neither.

**Tests.** `idle_connections_fill_memory` in the gateway's `connections.rs`, and `waiting_requests_fill_memory` in its `limits.rs`.

**Cost.** In a crowd, an idle connection is closed after 1 s, and a gateway of 256 MiB lets in about 2,000 new ones a second. It refuses a token's 4,097th open request with 429.
