# 0090: The benchmark's subscribers are bare sockets

**Problem.** With 40,000 subscribers and ten epochs a second, the benchmark reads 400,000 messages a second. Whatever
it spends on them competes with the cluster, and any queueing inside it is reported as the cluster's staleness. The first
version used the ordinary client, and its process cost nearly as much CPU as the gateway that it was measuring.

**Options.** Both read only a message's type and epochs. 10,000 subscribers, 20,000 events/s for 10 s, one gateway, old
and new alternately on one cluster. The 32-core machine was shared, with a load of about 65.

| subscriber | benchmark's CPU-s, three runs | its memory | gateway's CPU-s | p99 freshness, ms |
| --- | --- | --- | --- | --- |
| the HTTP client (`466aec1`) | 12.0 / 11.4 / 12.5 | 570 MB | 14.8 / 13.8 / 15.5 | 532 / 509 / 453 |
| a bare socket | 7.4 / 8.0 / 8.6 | 176-201 MB | 13.9 / 14.0 / 15.8 | 568 / 506 / 498 |

**Decision.** Bare sockets, for a third less CPU and a third of the memory. The price is a second, small implementation
of resuming, and of HTTP's chunks. The first 200 subscribers still use the real client, and keep and check their rows.

**Wrong guess.** We expected the CPU to fall by more than half and freshness to improve. Half of what is left is the
kernel's, and freshness did not move: at this size the benchmark was not yet what held messages up.

## Freshness without a sample
A full run has 10^14 pairs of an event and a subscriber. Sampling subscribers could miss the few on a gateway that
stalled. But within an epoch every event meets every subscriber, so we keep two counts by the millisecond for each epoch,
events due and subscribers reached, and cross them afterwards. That is exact to the millisecond, and the records of
several processes merge by concatenation.
