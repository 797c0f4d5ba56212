# 1427: A revoked token kept reading

Case: `security.revoked_token_keeps_reading`.

**How it showed.** A client read the beginning of a snapshot of 20 MB slowly. Long after its token had been revoked or had expired, it still got all the rest, from `/v1/subscribe` and from `/v1/fetch`. A view with very many copies of a row let it keep its connection and the snapshot's memory for as long as it liked.

**Cause.** A token was checked only between messages. The guide to access control said so.

**Fix.** Streams and replies are cut off 10 s after their token has ended, as PostgreSQL's connections already were. A client that is cut off comes back, and gets status 401.

**Test.** `revoked_token_keeps_reading`, in the gateway's `limits.rs`.

**Cost.** A JWT must last until 10 s before the end of a snapshot, or that is sent again under the next one. Each stream waits for one more signal, which was not measured.
