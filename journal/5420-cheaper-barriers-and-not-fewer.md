# 5420: Cheaper barriers, and not fewer

## The problem
On 300 cores an epoch had 11 to 14 stages, and each cost 30 to 50 ms even with 2 ms of work ([5191](5191-300-cores-with-shared-threads-and-the-planner.md)). We set out to remove barriers, or to have most of them wait for few members.

## Why there are so many stages
We ran each of Courier's `--forever` shares in `engine_cost`, on 21 members with epochs of 600,000 events, and listed each stage's operators and links.

| Stage | What runs in it |
| --- | --- |
| 0 and 1 | Reading, keyed tables, and placing the facts |
| 2 to 5 | One level of lookups each, such as orders, merchants, zones and cities |
| 5 or 6 | The kernel |
| The next three | An aggregate, its ranking or its count of distinct values, and the view's rows. Nine views in ten end here. |
| Up to four more | Joins, windows and a second kernel over other views |

| Share | Last stage | Its deepest views | Barriers with fewer than 19 senders | Largest stage, MB |
| --- | --- | --- | --- | --- |
| pings | 10 | rankings by distinct counts | 1 | 55 |
| app events | 12 | `crawlers`, `abandoned_carts` | 3 | 88 |
| payments | 13 | `city_takings`, `merchant_league` | 0 | 17 |
| orders | 11 | `courier_podium` | 0 | 36 |

**Of these 46 barriers, all but four need nearly every member, and only one has a single sender.** The deep operators have keys such as sessions and merchants, with 10,000 to 200,000 records an epoch. So we did not build these:

- *Waiting only for those who can send.* Each barrier would say whom its sender had sent to, and only those would send the next. It spares about one barrier of one team.
- *Running the tail on one member.* The tails are not small, and the planner can't know which are.
- *Keeping a view's rows with its last operator.* That spares one stage only where it holds for all the deepest views. The last barrier also carries errors, and says whether another round is needed.
- *A copy of small dimensions in every lane*, for keys of little entropy. It would spare two stages in every team, and is the only one that we would still try. It changes the kernel's state, and needs the first item too.

## What a barrier costs
5191 blamed hubs, but those teams had none: up to 32 members on different machines send directly. These are medians from the logs of its run E, for stages with 1 ms of work, in ms after the last sender had finished.

| Members | The first begins | Half have begun | The last begins | The longest then takes | In all |
| --- | --- | --- | --- | --- | --- |
| 6 | 3 | 3.5 | 6.5 | 4 | 11 |
| 21 | 5 to 7 | 8 to 10 | 21 to 26 | 8 to 13 | 32 |

So a barrier costs the worst delay among its members, and **a team's size matters more than anything here**. The logs also showed five serial waits of our own.

| Change | The wait that it removes | Its gain by itself |
| --- | --- | --- |
| A channel gets credit in advance, for one and a half times its last epochs' bytes | A payload beyond its reserve, which is 140 kB among 21 members, had to ask first. That was so on all 420 links of the app events' largest stage, whose last member began after 59 ms and not 22. | Such a stage takes one trip and one frame a link, and not three. That is counted in the exchange's tests. |
| Input is read while the epoch's entry is being written | The slowest read took 30 to 65 ms, after a write of 30 to 45. | From proposal to computed, the mean fell from 208, 218 and 203 ms to 185, 196 and 182. That is three seeds of `freshet-sim --costs` on 60 cores, whose store takes 20 ms. |
| Two members share one connection | With one for each direction, TCP acknowledged every frame with a packet of its own. The tunnels' CPU time went by packets and not by bytes. | Eight real workers at 1,000 events a second sent 113,000 packets and not 185,000, and took 10.4 CPU-seconds and not 12.0. That is one run each. |
| Gateways are answered before a finished epoch's chores | The slowest member answered 10 to 50 ms after it had finished, and 40 to 110 ms after in one epoch of ten. | Those chores took 2 to 5 ms on the mean member in the logs. It was not timed by itself. |
| A worker of six threads has three for its connections | One thread encrypted and sent a stage's 5 to 10 MB. | See below. |

## Threads for the connections
Five workers of six threads took `--forever` at 300,000 events a second for 40 s on a quiet machine, without twins. The answers were not checked.

| Threads for connections | Freshness: median, ms | p99, ms | µs an event |
| --- | --- | --- | --- |
| 1 | 543, 357, 362 | 1,203, 715, 729 | 58.1, 57.5, 56.8 |
| 3 | 350, 343, 330 | 782, 648, 653 | 60.1, 59.3, 59.0 |

That is a tenth off the p99 for 3% more CPU time. The switches for these comparisons are in commit 1513f6b1. All seats are still one task, so that they need no new locks.

## A stage waited for its slowest wake-up
The pool gave each task to one sleeping thread, and a stage opens and closes each of six lanes in a task. So even an empty stage waited for about ten wake-ups, which we take to be why 1 ms of work took the slowest member 8 to 13 ms. A thread that has nothing left to do now takes over a task whose own thread has yet to wake up.

Two workers of six threads ran the app events' views on four cores of a busy machine, for 10 s at 10,000 events a second. The figures are the mean stage's µs, in three pairs of runs. Their CPU time showed no clear change.

| | Without | With |
| --- | --- | --- |
| As it is | 751, 929, 917 | 656, 771, 702 |
| With a program spinning on two of the cores | 1,065, 1,012, 1,194 | 865, 922, 1,018 |

One of the last three runs had a p99 of 582 ms, where all others had 170 to 220. We don't know why.

## What did not pay, or was not built
- *Compressing frames between machines* is commit be176d32. LZ4 leaves 57% of Courier's payloads for 2.5 ns a byte, and Zstandard 47% for 4.7 ns. But the tunnels carried up to 830 MB a second, so by our estimate a byte costs about 6 ns from end to end, and LZ4 would only break even. It was not run. Try it where bandwidth is short or paid for.
- *Reading a batch as soon as it is offered* would hide slow reads too, which took 140 to 240 ms in one epoch of ten. But a new leader must deal an epoch's slices exactly as the last did. So the reader would have to follow from the slice alone, which deals unevenly, or be in the log.

## What stands in the way
Twelve barriers at 11 to 20 ms each, for teams of 6 to 11, are 130 to 240 ms before any work. None of these changes has been measured on many machines yet.
