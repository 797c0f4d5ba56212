# 0704: The status shows no secret from the URL of the keys

**How it showed.** While the keys for JWTs could not be read, every token saw their whole URL in `problems`, with its password and query (`status_shows_keys_password`).

**Cause.** The message quoted `--jwt-keys`, and the HTTP library's error quoted it again.

**Fix.** The message names only the scheme, the host and the port, and the library's error is stripped of the URL.

**Test.** `status_shows_keys_password` in `crates/gateway/tests/it/access.rs`.

**Cost.** None.
