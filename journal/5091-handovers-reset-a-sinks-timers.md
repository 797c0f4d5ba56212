# 5091: Handovers reset a sink's timers

Since [5082](5082-a-stuck-gateway-kept-its-sink.md), a sink that no gateway can send changes hands about every 30 s, or sooner with more gateways. Each holder began two timers anew.

- **The grace of `max_backlog`**, which is 100 minutes by default. So the sink was never stopped, and its backlog had no bound. With a grace of 36 s and three gateways, the stop came after 123 s, and after 41 s with one gateway or in the third release.
- **The 30 s after which the workers "do not answer".** With three gateways, the sink of a dead pool was `running`, without a problem, for all 90 s of a run. The third release said so after 30 s.

Both times are now marks of the lease, so the holders count together. They are sums of watched time, and not instants, so that a shutdown or a leap of the clock uses none of the grace. `handovers_hide_dead_pool` tests both.

**Two tests that failed on starved cores.** In `stopped_in_forks`, the parent of a new fork took over 6 s to pass a batch of 200,000 rows, so the next write got its documented 429. `replaced_in_forks` waits for a backfill in a fork, at a low priority, and had the client's usual 30 s for it. We saw 9.6 s, and did not see that one fail. Both now repeat a 429 and wait longer, and assert what they did before.
