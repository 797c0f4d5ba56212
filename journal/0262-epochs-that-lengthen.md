# 0262: Epochs lengthen when that is seen to pay

Unless it says otherwise, the runs here are of Courier before the star join, with three one-thread workers on otherwise idle machines of 4 cores, and the two sides in turn. Answers were not checked.

## A long interval idled the workers
An epoch could hold a quarter of a second of work, whatever the interval. It may now hold 1.25 intervals, and the window two such epochs.

| `--epoch-interval 500ms`, 10,000 events/s | p50, ms | p99, ms |
| --- | --- | --- |
| before | 1,402 / 1,343 | 14,439 / 13,783 |
| after | 658 / 658 | 1,578 / 1,302 |

Under a flood at that interval, the busier of two workers went from 45% to 83% busy. The window also grows when epochs spend their time waiting and not computing,
up to three seconds of the rate that has been seen. We have no separate measurement of that.

## Choosing the interval
**Options.** We worked through two rules without building them. *Lengthen while the workers are busy* triples the p99 of a load whose cost is all in its rows, and halves the
rate of a producer with one batch in flight, for no gain. *Fit the fixed cost by regression* has nothing to go on, since a paced load's epochs are all of one size.
So the leader experiments: it tries an interval 1.5 times as long for two seconds, and keeps it if a row costs at least 12% less.

| 5,000 events/s; two runs on each of two machines | p99, ms | µs an event | the busiest worker, once settled |
| --- | --- | --- | --- |
| a fixed 100 ms | 866 / 927 / 944 / 946 | 504 / 505 / 486 / 503 | 89 to 94% |
| lengthening (it settled at 370 to 406 ms) | 762 / 729 / 820 / 706 | 410 / 378 / 367 / 368 | 51 to 67% |

It is fresher as well as cheaper, because with the short interval the workers had a queue. **Price.** A failed trial makes results up to half an interval later for two
seconds, at most once a minute in the end. Workers under a quarter busy are left at 100 ms, so a cluster that is far too large still pays its fixed costs ten times a second.

## Epochs in flight
On 64 workers an epoch spends much of its time behind later ones ([0261](0261-critical-paths.md)), so we guessed that fewer in flight would be fresher. It was not.
One run each of Courier with the star join, at 100,000 events a second for 36 s, by changing the limit for epochs that are not full:

| epochs in flight, at most | p50, ms | p99, ms | µs an event |
| --- | --- | --- | --- |
| 3, as it is | 510 | 984 | 249 |
| 2 | 504 | 1,002 | 230 |
| 1 | 558 | 1,083 | 185 |

Freshness comes first, so the limit stays, although one at a time was a quarter cheaper.

## Fair overload
Overloaded, the p99 was several times the median. Fair queueing ([0082](0082-fair-overload.md)) leaves the whole shortfall to the largest producers, and a batch that was refused or sent
twice kept its charge, so its producer stood further back each time. The charge is now refunded, and once batches have waited a second, half of the room goes to the oldest.

| 24,000 events/s for 22 s; two runs on each of two machines | p50, s | p99, s | the latest table at its worst, s |
| --- | --- | --- | --- |
| before | 2.9 / 2.5 / 2.2 / 2.7 | 17.3 / 17.2 / 17.2 / 17.1 | 19.9 / 19.9 / 20.1 / 19.8 |
| after, with the changes above too | 3.1 / 2.8 / 3.2 / 3.7 | 11.6 / 11.4 / 13.0 / 11.0 | 13.0 / 14.3 / 13.7 / 12.2 |

The p99 is still three to four times the median. Some of that is in the nature of an overload, whose lag grows as it goes on.
