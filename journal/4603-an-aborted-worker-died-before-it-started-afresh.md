# 4603: An aborted worker died before it started afresh

**Found by.** `a_worker_whose_operator_aborts_names_the_view_and_starts_afresh`, in a run of `scripts/test`. It had passed in the run before, and then failed in most of six runs at once. We had first put two earlier failures down to starved cores.

**How it showed.** The worker named the view, and then died of a panic in place of starting afresh. No row was wrong, but results waited for a worker.

**Cause.** The aborted operator keeps the memory that it took. The leader's next generation came at once, and had the worker read the store. The store's threads had ended meanwhile ([4501](4501-a-thread-for-each-entry-of-the-log.md)), no memory was left for a new one, and Tokio panics then.

**Fix.** That panic has the worker start afresh, as it was about to. It is recognized by its message, since Tokio gives no error. Any other panic still ends the process.

**An option.** A worker that has lost its engine could start no generation. That would not cover its other uses of the store, and was not built.

**Test.** That test, unchanged. It passed in all of eight runs at once.
