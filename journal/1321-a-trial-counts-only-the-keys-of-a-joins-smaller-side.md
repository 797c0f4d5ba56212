# 1321: A trial counts only the keys of a join's smaller side

Case: `workers.joined_batch_passes_memory`.

**How it showed.** The audit's scenario `retention` broke P30: workers of 48 MiB took 256 to 384 MiB for a batch of five million keys, and the epoch took over 30 s.

**Cause.** In a trial, a join asks whether the changes to its two sides make a billion pairs. It counted the changes of every key in a hash table, even if the other side
had none. That table was in the swap file, where nearly every insert missed, until the guard against thrashing raised the limit on resident memory.

**Fix.** Only the keys of the side with fewer changes are counted. The answer is the same, since a key that one side lacks makes no pairs. The case now peaks at 225 MiB,
where it took 333.

**Test.** `joined_batch_passes_memory` in `operators`.

**Cost.** None.

**Still open.** If both sides get millions of keys in one epoch, the table is as large as before (`workers.self_joined_batch_passes_memory`, 465 MiB). We tried a first count in
262,144 buckets of keys, which rules out a billion pairs without that table. The worker still took 296 MiB, for a cause that we have not found, so that change was left out.
