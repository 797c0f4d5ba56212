# 1522: A slow worker's heirs share each costly epoch

Case: `promises.slow_worker_is_relieved_late`.

**How it showed.** On a busy machine, results still took a little over 2 s when one of four workers had been slow for 8 s.

**Cause.** Three things added up.
- An epoch of under 4,096 rows was read by one worker, however costly its rows. Each epoch then waited for that worker while the other heirs idled, so they caught up slowly.
- A relieved worker has only short jobs, which are never preempted. It seemed fast, and made a busy heir seem slow.
- While a generation caught up, no move could begin, and a worker that hardly ran was found only after 3 s.

**Fix.** An epoch is spread until each reader's rows take the costliest view about 30 ms. That number of rows is sealed with the epoch, so that a new leader deals it in the same way.
A worker's effort is compared only with that of workers that are not slow. One that hardly runs is found as soon during a catch-up as at any other time, and is then relieved at once, unless the pool is recovering from a failure.

**Tests.** `slow_worker_is_relieved_late_no_more_..` in `coordinator/src/steer/assign.rs`. `a_relieved_worker_that_idles_..` and `a_worker_that_crawls_..` in `slow.rs`.

**Cost.** A small epoch of costly rows is read by more workers, so its rows shrink less before the shuffle. `Work` has a new field, which changes the log and the orders to workers.
