# 0252: Sorted runs stay, although a log of fingerprints is cheaper for wide rows

**Problem.** [0250](0250-sorted-runs.md) chose sorted runs without building their rival, and without timing the kernel's swap.
The rival is FASTER's design: a log of records, and in memory a hash index of 8 bytes a key that points into it. It sorts nothing, and a miss is one read.

## What was compared
The example `rivals` (acdd762, removed in 4e7f1dc) plays the same batched increments against three designs, with equal answers.

- **Runs** is the engine's own state, with its undo journal, checkpoint sections, checksums, compression, flushes and merges.
- **Log** is the rival, as a sketch beside the engine. It has none of those, and no garbage collection, and its index is sized in advance. So its figures are a lower bound.
- **Swap** is the engine's plain tables. Another process locked all but 192 MiB of the machine's available memory, and a swap file took the rest.

The budget is 128 MiB, and the keys and values take ten times that. Runs and log read their file past the page cache, 64 keys at a time.
Each figure is one run on a virtual machine of two cores, and swap had a machine of its own. The time of the kernel's swap thread is not counted.

| Rows of 256 bytes | New keys | Recent keys | Zipf | Uniform | Largest resident size | An heir loads |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| All in memory, µs of CPU time an event | 1.5 | 0.4 | 0.3 | 0.6 | 1,922 MiB | 1,361 MiB |
| Runs | 3.5 | 1.8 | 3.2 | 8.5 | 214 MiB | 23 MiB |
| Log | 0.3 | 0.8 | 1.5 | 4.0 | 121 MiB | 50 MiB |
| Swap | 4.0 | 2.6 | 17.5 | 39.1 | 199 MiB | 1,361 MiB |
| Reads an event, runs and log | 0.08, 0 | 0.03, 0.01 | 0.30, 0.30 | 1.05, 0.96 | | |
| µs on the clock, runs, log and swap | 4.8, 0.4, 7.0 | 2.5, 1.1, 4.8 | 5.4, 3.2, 37 | 14, 8.0, 83 | | |

| Rows of 32 bytes | New keys | Recent keys | Zipf | Uniform | Largest resident size | An heir loads |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| All in memory, µs of CPU time an event | 0.4 | 0.2 | 0.1 | 0.2 | 2,630 MiB | 1,448 MiB |
| Runs | 3.6 | 3.5 | 6.2 | 14.1 | 148 MiB | 27 MiB |
| Log | 0.2 | 0.3 | 1.4 | 3.5 | **431 MiB** | 405 MiB |
| Reads an event, runs and log | 0.36, 0 | 0.47, 0 | 0.95, 0.35 | 2.33, 0.99 | | |

With narrow rows, swap had not finished writing the new keys after nine minutes. In memory that takes 15 s, and with runs four minutes.

## Decision
We keep the runs.

- The log's index must fit in memory. With rows of 32 bytes it alone took over three times the budget, and most of our state is that narrow.
- An heir must load the whole index before it can go on, so recovery would grow with the state again.
- The log serves only maps. Joins, windows and rankings read a key's rows in order, and expire them by range.

Swap is the floor. It costs five times as much as runs for old keys, does not work for narrow rows, and does nothing for recovery.

**Price.** On maps of wide rows the log takes half the CPU time or less, for the same number of reads. Some of that is the work that it leaves out, and we did not measure how much.

## Wrong guesses
- We expected the log to lose on speed with narrow rows. It loses only on memory.
- We expected a miss to be one read with runs too. At ten times the memory the filters of narrow rows no longer fit, and a uniform key took 2.3 reads.
