# 1127: Most workers may compute slowly

**How it showed.** With two of three workers five times too slow, neither was relieved.

**Cause.** The speed of computing was compared only with the median. 0787 changed that only for workers that are stopped.

**Fix.** While epochs wait, the slower workers also count as slow if the faster ones alone would be a fifth faster than all together at the slowest pace.

**Test.** `most_workers_are_relieved_if_the_rest_do_better_without_them`, in `coordinator/src/steer/slow.rs`.

**Cost.** One worker can be left with all the vnodes, if it has the memory for them.
