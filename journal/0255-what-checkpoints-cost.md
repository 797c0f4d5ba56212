# 0255: Checkpoints cost by their bytes, and a faster compressor does not help

**Problem.** Checkpoints took about 15% of all CPU time on Courier, even where the state fits.

## Where it goes
A profile of three workers at full speed, about 20 s into a run, had 9% in lz4, 8% in the engine (dealing the journals and recent changes out to vnodes, whole saves and metering),
and about 5% in copies and in writing the file. That early, whole saves added nearly half to the bytes of the changes.

We took 946 MB of sections out of a store and looked at what they hold.

| | Share of the bytes |
| --- | ---: |
| Values of maps | 46% |
| of which a later record of the same section overwrites | 8% |
| Rows of indexes and bags | 39% |
| The views' recent changes | 11% |
| Names of tables | 4% |

## Options
| Option | Speed | Compressed size | Outcome |
| --- | ---: | ---: | --- |
| `lz4_flex`, as it is | 263 and 320 MB/s | 55% | Kept. |
| The C library | 238 MB/s | 54% | No gain. |
| The same with acceleration 4 | 364 MB/s | 63% | It would save under 2% of the CPU time, for 14% more to write and to load. |
| With acceleration 16 | 774 MB/s | 83% | It would save about 5%, for half as much again to write and to load. |
| Writing only the last value of each key | | | Not built. It saves 8% of the bytes, and 12% in a paced run, and costs a hash probe for every record. |
| Fewer checkpoints | | | Not built. The bytes hardly repeat, so it saves little, and a crash would replay more. |

These are single runs on a loaded machine. **We changed none of this.** The cost follows the bytes that operators change, so it falls when they store less.

## What the store takes
These are the runs of [0253](0253-misses-without-the-page-cache.md). "Changed" is the size of all changes before compression, in the run where the state fits.
Tidewater's spilling run here is the one with faults from [0254](0254-faults-with-spilled-state.md), which also had 100M events.

| | Changed | Written when it fits | When it spills | For each byte changed | Held at the end, over `stored_bytes` | At most, in the second half |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Tidewater | 2.1 GiB | 1.4 GiB | 8.9 GiB | 4.3 | 1.6 | 2.7 |
| Courier | 4.0 GiB | 2.9 GiB | 13.5 GiB | 3.4 | 1.7 | 2.8 |
| q20 | 4.1 GiB | 4.2 GiB | 12.1 GiB | 2.9 | 1.3 | 2.0 |

We wanted at most 5 bytes written for one changed, and that holds. We also wanted at most twice the live bytes held. That holds at the ends of these runs, but not throughout.
Garbage stays for up to half a minute, so a small state that changes fast has more: up to 4.7 times in a run of three minutes, and 2.7 times without any spilling.

| Requests in a paced run of three workers | 29569e8 | Now, when it fits | When it spills |
| --- | ---: | ---: | ---: |
| Tidewater, 200,000 events a second for 120 s | 14,976 | 14,879 | 15,867 |
| Courier, 3,000 a second for 200 s | 21,209 | Not run | 17,234 |

Both are within the 1.25 times that we wanted, though Courier's workers fell behind and so had fewer epochs. We expect large clusters to miss it, and have not measured one.
Every heir reads the index of each owner that it mirrors every two seconds, and a part of each of its new objects.

## Where the state fits
Events a CPU-second on one virtual machine, alternately, with three workers. The new build (bd6c69b) was made without link-time optimization.

| | 29569e8 | bd6c69b | Share |
| --- | --- | --- | ---: |
| Tidewater at full speed, 60M events | 1,547k, 1,474k, 1,543k | 1,599k, 1,413k, 1,365k | 92% by the medians |
| Tidewater paced at 200,000 a second, one run on another machine | 288k | 253k | 88% |
| Courier at full speed, 1M events | 9.6k, 10.3k | 19.5k, 25.9k | 227% |

Courier's gain is from cheaper plans. Answers were checked in the new build's three runs of Tidewater at full speed.
