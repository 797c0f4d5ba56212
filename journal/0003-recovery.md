# 0003: Recovery steps back and replays; warm copies cost more than they save

**Problem.** When a worker is lost, its vnodes must live again elsewhere while every result waits. There are two designs.

- **Step back and replay.** Survivors undo to the last checkpoint, the new owners load the lost vnodes from the store, and
  all replay the epochs since.
- **Warm copies.** Each vnode's heir, the worker that placement would give it to, keeps it loaded as a guest and catches
  up at every checkpoint. That saves the load, but not the replay: a copy that followed every epoch would have to be sent
  every change, and we did not build one.

Both are in 419cabb, the second behind `--warm-copies`.

**Measurement.** One binary, on an otherwise idle machine of 32 cores, with a directory as the store. Eight workers run the
1,200 standard views for 200 subscribers at 3.32M events a second, half of their peak, for 75 s. A worker joins at 45 s,
one is killed at 53 s, and one is paused for good at 64 s. Three runs each, alternately. The streams were checked for gaps,
but the answers were not recomputed in these runs.

| | step back and replay | warm copies |
| --- | --- | --- |
| worst freshness through the kill, s | 2.52, 1.75, 2.14 | 1.79, 1.93, 2.01 |
| through the silent loss, s | 3.17, 2.54, 2.84 | 2.84, 2.34, 2.37 |
| through the join, s | 0.50, 0.52, 0.58 | 0.70, 0.69, 0.70 |
| median freshness, ms | 192, 179, 183 | 201, 194, 200 |
| workers' CPU-seconds | 338, 289, 297 | 405, 382, 398 |
| state at the end, GiB | 5.9 | 11.3 |
| workers' peak memory, GiB | 11.3-11.7 | 19.6-19.7 |
| store reads a second | 380-386 | 1,607-1,613 |

**Decision.** Step back and replay. In the median, warm copies take 0.2 s off a kill and 0.5 s off a silent loss, and the
ranges overlap. For that they take a third more CPU, 70% more memory and four times the reads, all the time, and make joins
and ordinary epochs a little slower. So the load, of 250 to 360 MiB here, is the smaller part of the stall.

**What could overturn it.** The store here is a local directory, so a load is as cheap as it can be. With a distant store and
much more state on each worker the load would dominate. We did not measure that, nor a load above half the peak.
