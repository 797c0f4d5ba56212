# 2822: A store that throttles, or falls silent for one worker

## Under a quota

When a bucket answered 503 to all beyond half of the usual requests, Courier's results were 8.5 s late. Nothing lowered the rate, and an entry of the log needs three rounds of requests in a row.

Requests follow the number of segments and of entries, and not their bytes. So each process now has a *pace*, which grows with the share of its attempts that are throttled, to 500 ms when that is half. It shrinks to nothing within 4 s of the last such answer.
Gateways start segments, the leader appends entries, and standbys follow the log no faster than that. Other errors leave the pace alone, or the end of an outage would be slower for it.

| Worst freshness, one run each | `ee39a249` | Now |
| --- | ---: | ---: |
| half of the usual rate | 8.5 s | 1.6 s |
| 503 for 30% at random | 2.2 s | 1.8 s |
| 503 for 5% at random | 0.2 s | 0.5 s |

The last row is the price: a store that throttles at random gets fewer requests too, although that does not help it. The old figures are from an earlier day.

## One worker without the store

A worker whose requests hung was put out after 3 s, and results were 3.2 s late. That wait also counts uploads and large reads, so simply shortening it would put sound workers out.

A worker now also reports for how long no read at all has been answered, although one is past the time for its size and has been hedged. One second of that puts it out, if no other member has lately waited and all the leader's own writes were prompt meanwhile.
Results were then 1.5 s late. A directory's reads are not hedged, and keep the 3 s.

## A full directory

[2582](2582-the-tenth-check.md) suspected that several workers each find room, and together take what a sweep needs. A checkpoint's file is now given up if, once it is written, less is left than its floor. That needs no lock, which a paused worker could hold.

It is not shown that this was the cause, so the known issue stays. By reading, there is a second: the parts of a checkpoint that never completes are younger than the last one, so the collector leaves them, and each further attempt adds some.
