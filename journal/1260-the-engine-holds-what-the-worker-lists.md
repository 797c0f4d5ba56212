# 1260: The engine holds what the worker lists

**How it showed.** A review of 1131 looked for other orders of events that leave a worker with an empty vnode. It found none that the leader brings about, but nothing ruled them out. An order to preload a vnode that the worker owned would have been obeyed, on top of newer state. A load that failed for another reason than malformed data would have been ignored.

**Cause.** Dropping a preloaded vnode changed the worker's list at once, and the engine later, from a queue. 1131 only made loads wait for that queue.

**Fix.** Dropping is no longer a chore. It is the loader's first job, so the list changes only together with the engine. Owned vnodes are never preloaded, and any failed load discards all state. Before its first epoch, a member checks that each of its vnodes is at the checkpoint. If one is not, it halts and loads afresh.

**Test.** The three in `worker/src/tests_of_holdings.rs`. The first replaces that of 1131. It takes 20,000 random steps through orders, answers of the store and ends of jobs, and compares the list with an engine after each job.

**Cost.** A saturated worker drops preloaded vnodes up to one epoch later.
