# 1172: A runaway that swaps is found late

This bug (`swapping_runaway_holds_up_pool`) was fixed in [1481](1481-threads-take-turns-when-memory-is-short.md).

**How it shows.** The runaway of `spread_runaway_passes_memory` is stopped after 12 to 57 s, and its pool waits meanwhile. Without a swap file it is stopped after 4 s, but takes a worker of 256MiB to 1.8 GB.

**Cause.** It allocates over a gigabyte in its trial before one step proves anything. All of that is swapped, and 32 threads share about 100 MiB of resident pages, so they missed 660,000 times.

| Option | Outcome |
| --- | --- |
| Stop it earlier in its trial | Not built. The same growth comes from a flood into an innocent view. |
| Allow fewer misses | Not built. The worker would pass `--memory` sevenfold again, which gets it killed in a container. |

**Other costs of the swap file** that [1060](1060-a-swap-file-that-is-verified.md) does not give, each from one run on a busy machine:

- `count(DISTINCT)` over a large batch on 32 threads and 32MiB took 285 s, before the last change of the thresholds.
- A transaction of 1.2 GB from PostgreSQL held up its pool for 93 s.
- A view that spins on swapped memory is charged as little as a 64th of its time, so it is found that much later.
