# 0173: What is left of Courier's cost is spread thin

**Problem.** After [0170](0170-star-joins.md), a Courier event cost half of what it had, and the aim was a fifth. With epochs of 15,000
events, as a paced cluster has them, and two minutes of history, the engine alone took 92 µs an event:

| | star joins | pre-aggregation | aggregates' state | other joins | top-N, sinks and the rest | checkpoints and answers |
| --- | --- | --- | --- | --- | --- | --- |
| µs an event | 25 | 23 | 20 | 7 | 12 | 5 |

An event passes about 250 times through some operator, counting its replays and its records, at about 0.4 µs each time. No function
had more than 8% of the samples.

**How we compared.** Two cores of this machine differ by a tenth from minute to minute, which hides most single changes. Running both
builds at once *on the same core*, and comparing their CPU time, repeats within 0.5%. The gains below were measured so.

## What we tried
| | gain | kept |
| --- | --- | --- |
| A cache of each thread's last freed blocks, before mimalloc | 8% | yes |
| The same for blocks of up to 1 MiB, in place of 16 KiB | nothing more | no |
| jemalloc (timed on another core) | 3%, within the noise | no |
| mimalloc collecting its pages less often | 1% | no |
| mimalloc keeping freed memory for 10 s | nothing | no |
| Compiling for x86-64-v3 (AVX2), which older processors lack | under 2%, also on Tidewater and the BI mix | no |
| Joining each lookup's replayed facts apart from the new facts | 1.6% over the first 35 s of history | yes |
| Decoding only once the part that many dimension rows have in common, such as an order's city | nothing | no |
| An inner join with a moving bound emits only the rows that the bound passes | not timed alone; such joins emitted 6.0 rows an event before, and about 1.6 after | yes |

**The allocator.** With epochs of 5,000 events, 14% of the samples were inside mimalloc, far more than its reputation suggests. It hands
a freed block out again only after the rest of its page, and pages are shared with gigabytes of state. So each small buffer was a cache
miss. The price of our own cache is 150 lines with `unsafe` in them, and at most 1.7 MB a thread.

## Where it stands
These are whole clusters on an idle machine, `29569e8` and `c61eba0` alternately, on seeds that nothing was tuned on. The later commit also has the changes of
[0300](0300-top-n-pruning-and-distinct-blocks.md) and its neighbours. [The benchmarks](3310-benchmarks-before-the-first-release.md#real-dashboards) give the commands.

| | `29569e8` | `c61eba0` |
| --- | --- | --- |
| Courier at full speed, µs an event | 175, 156, 153 | 57, 63, 59 |
| its state, bytes an event | 1,740, 2,097, 1,736 | 725, 777, 725 |
| its bytes written, an event | 2,483, 2,317, 2,396 | 718, 733, 705 |
| Courier at 20,000 a second, µs an event | 220, 220, 217 | 135, 149, 148 |
| its p99 freshness, s | 15.7, 13.2, 14.1 | 0.71, 0.75, 0.75 |
| the BI mix, µs an event | 16.1, 12.7, 13.5 | 9.4, 10.3, 10.0 |
| its state, bytes an event | 529, 541, 563 | 421, 379, 361 |
| its bytes written, an event | 312, 297, 305 | 252, 259, 255 |
| Tidewater, µs an event | 1.32, 0.85, 0.92 | 0.93, 0.99, 0.94 |
| Tidewater, million events a second | 3.4, 4.8, 4.8 | 4.4, 4.3, 4.1 |

Tidewater's cost is inside the old range. But in the two undisturbed pairs it took 2% and 16% more CPU time, and carried a tenth fewer events a second. We have not found out why.

## Worked through, and not built
- **Looking nested dimensions up in a second round**, in place of storing each order with its merchant, zone and city. An edit of a zone would
  then not rewrite its orders. By the profile it saves at most 13%, and the second round of requests gives about 5% back.
- **Aggregating a key's facts when it is first replayed**, so that the next edit finds sums. A fact is stored under each of its lookups, so an edit of
  another dimension would have to correct those sums. And one view that can't be summed keeps the whole replay.
- **Storing facts once, until a lookup's first edit.** It would suit dimensions that never change. But that first edit would read all facts, from disk
  if they have spilled.

## Wrong guesses
- We expected the wide rows of `orders` to cost most in decoding and hashing their repeated texts. Finding the repeats cost exactly what it saved.
- We expected page faults to come from buffers that were given back and taken again. Nearly all are the first touch of growing state.
