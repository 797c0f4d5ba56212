# 0703: A request's body does not outlive its token

**How it showed.** A client sent the head of a request, waited until its token had been revoked, and then sent the body. Its rows were stored, and a revoked administrator made a new token (`revoked_token_writes`).

**Cause.** Rights were checked only before the body was read.

**Fix.** All bodies are read by one function, which now ends with 401 as soon as the token is revoked or expires, and checks it again when the body is complete.

**Test.** `revoked_token_writes` in `crates/gateway/tests/it/access.rs`.

**Cost.** An upload during which a token or a JWT expires is refused, and must be sent again with a new one.
