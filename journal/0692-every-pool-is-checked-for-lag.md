# 0692: A gateway checks every pool's lag

**How it showed.** A pool whose results did not reach the gateway was `healthy` while 15 s behind (`unreachable_pool_is_healthy`).

**Cause.** The gateway compared only the default pool with the newest sealed epoch.

**Fix.** It compares each pool, and calls one `overloaded` that it sees more than 2 s late.

**Test.** `unreachable_pool_is_healthy`, in `gateway/tests/it/connections.rs`.

**Cost.** None.
