# 0787: Most workers may be slow

**How it showed.** When a second of three workers began to stutter, neither counted as slow, and the first got its vnodes back (`second_slow_worker_cures_first`).

**Cause.** Workers were compared only with the median, which had become slow itself.

**Fix.** A worker that is stopped for two thirds of the time is also slow, and is not cured, while a quarter of the workers lose less than a sixth of theirs. On a crowded machine all lose time, so the rule does not apply.

**Test.** `second_slow_worker_cures_first` and `the_workers_of_a_crowded_machine_are_not_slow`, in `coordinator/src/steer/slow.rs`.

**Cost.** Up to three quarters of the workers can be relieved at once. Slow processors, disks and links are still compared with the median.
