# 1811: A poller who was behind got nothing, call after call

Case: `delivery.lagging_poller_starves`.

**How it showed.** A poller with two live queries was two epochs of 22 MB behind, on a gateway of 256 MiB. Every call gave an empty list until the workers had forgotten those epochs.

**Causes.** Readers who are behind get large deltas one at a time, so her second query's delta waited for her first one's to go. A stream gets a snapshot after 10 s of that, but each of her calls began to count afresh.
A gateway that was short of memory also dropped her queries between two calls, with all the work that had gone into them. And one query could forget her changes while she waited for another.

**Fix.** The deltas of her live queries may overdraw the budget together, as far as that leaves the other readers their part. A call that waits for room goes on until it has its delta or a snapshot, as a stream does.
The queries of a poller who is behind are kept for 10 s after her call even if memory is short, and so are the changes that she needs, unless the overdraft is full.

**Test.** `lagging_poller_starves` in `crates/freshet/tests/it/large_epochs.rs`.

**Cost.** On a full gateway, a call can take up to 20 s whatever its `wait_ms`. That was a bug, and [2060](2060-a-poll-outlasted-its-wait.md) has its fix.
