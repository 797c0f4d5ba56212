# 1222: The console behind a proxy lost its live views

**How it showed.** After [1102](1102-other-names-for-this-machine.md), a gateway without a token refused its console's subscriptions if a proxy without TLS changed the `Host`, as nginx does by default, or forbade the `Referer`.

**Cause.** The gateway knew its own pages only by a `Referer` that matches the `Host`.

**Fix.** The console sends a header of its own, which a page of another origin can't add without CORS.

**Test.** One more request in `other_origin_runs_queries_by_another_name`, in the gateway's `access.rs`.

**Cost.** None. Other pages behind such a proxy need `--allow-origin`.
