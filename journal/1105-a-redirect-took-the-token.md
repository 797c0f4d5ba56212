# 1105: The Python client followed a redirect with its token

**How it showed.** A redirect from `https://` to another server's `http://` got the token, in the clear.

**Cause.** `urllib` copies ordinary headers to the new request.

**Fix.** The token is a header that is not copied. The Rust client dropped it already.

**Tests.** `python_redirects_its_token`, in `crates/freshet/tests/it/clients.rs`.

**Cost.** A proxy can't redirect a Python client that needs a token.
