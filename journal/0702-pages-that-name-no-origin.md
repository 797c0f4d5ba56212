# 0702: A page that names no origin is refused too

**How it showed.** A page of another site ran live queries on a gateway without tokens, and read a value from how long they took (`other_origin_runs_queries`).

**Cause.** Only the `Origin` header was checked. A browser sends none with a `GET` whose reply the page may not read.

**Fix.** Under `/v1/`, a request without `Origin` is refused if `Sec-Fetch-Site` says that another origin made it. Browsers send that header to loopback addresses and over TLS.

**Test.** `other_origin_runs_queries` in `crates/gateway/tests/it/access.rs`.

**Cost.** A link on another site to an address under `/v1/` gets 403. Links to the console work as before.
