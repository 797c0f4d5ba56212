# 1221: A flood stays in small steps

**How it showed.** Under a flood, three workers of 64 MiB rolled back 22 times in 25 s, and never caught up (`flood_is_called_recovering`).

**Cause.** A trial covered only the epochs that had been sealed when it began. The next one was as large as those, and failed in turn.

**Fix.** If memory runs out within 16 epochs of a trial's end, the next trial also covers 64 epochs that are yet to be sealed. A trial that limits each step, for a view that can't be built again, is never extended.
The same flood now causes 3 rollbacks. Side by side on the same cores, the workers computed 28,000 rows a CPU-second, and 16,600 without the fix.

**Test.** `flood_keeps_rolling_back`, in `coordinator/src/steer/proof.rs`.

**Cost.** Up to 64 epochs after such a flood are computed one at a time, and in small steps.
