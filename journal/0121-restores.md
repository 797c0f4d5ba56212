# 0121: Where a recovery's time goes

**Problem.** One run of `scripts/bench-faults` had shown 4.4 s for a kill and 4.95 s for a pause, twice the figures of
[0003](0003-recovery.md), and we did not know whether a late change to the loader was to blame.

**It was not.** The same code on a quiet machine is the first column. Eight workers at 3.8M events a second, with 5.7 GiB of state;
a kill at 48 s, its return at 54 s, and a pause for good at 63 s. Three runs each, alternately; answers were not recomputed.

| worst freshness, s | bafd6a2 | bac845b |
| --- | --- | --- |
| kill | 1.46, 1.48, 1.73 | 1.62, 1.27, 1.52 |
| the worker returns | 0.94, 0.47, 0.73 | 0.54, 0.53, 0.53 |
| pause | 3.34, 2.46, 3.28 | 1.67, 2.02, 1.83 |

The second column has a checkpoint every second ([0120](0120-checkpoints-by-the-changes.md)), heirs that load while a silent worker
is only suspected, and a quicker load. **The kill did not improve**, and we had expected it to. Stepping back and loading take 0.36
to 0.43 s of it. The rest is replay, and a kill at a fixed second may meet a different phase of the checkpoints in each version.

## Loading
A chain's sections took turns at every table, so each shard grew a dozen times. Now the records are sorted by table first, and a
shard is sized once. One worker restoring 0.9 GiB took 3.9 s of user time instead of 5.3 (one run each, on a shared machine).
A worker's threads load side by side, where one used to, and the store is read while the engine steps back.

Large trees still load a row at a time. We did not build them in bulk: they did not show in these profiles.

## From an object store
Seven workers with 1.4 GiB of state, all killed at once, and one SeaweedFS on four threads. The machine had a load of 40 to 90, so
these single runs show a direction at most.

| | until results had caught up | the workers' loads |
| --- | --- | --- |
| bafd6a2 | 8.2 s | |
| layers, groups of 32 MB | 4.7 s, 6.3 s | 1.4-3.4 s, 4.4-5.0 s |
| layers, groups of 128 MB | 3.9 s | 1.8-2.7 s |

A group used to count as progress only when it was complete, so a larger one would have had slow readers put out as cut off from
the store. Now every reply counts.

## A listing is many requests
A listing that failed was repeated from its first page, and with small pages and a fifth of the requests failing, it never ended.
Letting the client library retry (97c797a) was not enough: it does not repeat a page whose body breaks off, and the audit's
`rude_store` stalled for 112 s. With each page a request of our own, its longest stall was 5.6 s.
