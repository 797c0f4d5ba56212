# 1102: A page reached a gateway by another name

**How it showed.** In Chromium, a page of another origin ran live queries on a gateway without a token at `0.0.0.0`, at `[::ffff:127.0.0.1]` and under a host name without a dot. So it could read data by timing again.

**Cause.** [0702](0702-pages-that-name-no-origin.md) relies on `Sec-Fetch-Site`, which browsers send only over TLS and to the usual names of loopback. That left out gateways with `--insecure` too.

**Fix.** Without that header, such a gateway runs a browser's subscription or fetch only if the `Referer` is allowed. A browser is known by two headers that a page can't remove.

**Tests.** `other_origin_runs_queries_by_another_name`, in the gateway's `access.rs`.

**Cost.** Typing such a URL into the address bar no longer works under those names.
