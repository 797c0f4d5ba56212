# 0609: One client held up a whole gateway

| Case | How it showed, and why | Fix |
| --- | --- | --- |
| `cursors_take_all_turns` | 64 idle cursors made every other query wait, since each kept one of the turns for reading from the workers. They also gave rows after their token was revoked. | A query has a turn only while it reads pages, and each fetch checks the token. |
| `revoked_token_keeps_seats` | A revoked token kept all PostgreSQL connections, and locked administrators out. | Its connections are closed after 10 s, and administrators have three seats more. |
| `parameters_stall_gateway` | 8 MB of `jsonb` in a `Bind` was parsed on the threads that serve sockets. | Parameters of over 16 KiB are parsed as a statement, under its limits. |
| `empty_uploads_stop_ingestion` | Uploads that sent nothing held the whole ingest buffer, which was shared by producer names that the client makes up. | It is shared by token first, and what one token holds beyond half does not count against the others. |

We did not grant room as bytes arrive, since an upload that stops before its last byte would do the same harm.

**Tests.** Those named after the cases, in the gateway's `postgres.rs` and the uplink's `room.rs`.

**Cost.** While tokens compete, an ingest buffer can hold half as much again.
