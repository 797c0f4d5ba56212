# 2810: A review of bounded steps

## What was tried

`audit/cases/steps.py` runs epochs that each rewrite a view of 120,000 rows, on workers of 32 MiB. Meanwhile it reads by snapshot,
filtered scan, lookup in a table and in an index, subscription, live query and sink. Each answer must be exactly that of its epoch.
Some steps into an epoch, a worker joins, dies or leaves, all nodes restart, views are dropped and created, a column or a retention
changes, a backup is taken and restored, or a pool opens. One of the views is over a retention whose rows have expired.

None of 875 answers was wrong. The case can't tell which thread has answered a lookup. By its code, the second thread
leaves an epoch to the engine once a checkpoint lies within the next one.

## What did not hold

**A read of a small view went through all that the unfinished epoch had changed.** The copies of each step's changes are in one map,
so a view of one row took as many pages as the largest view, and the epoch waited for each. In one epoch of 34 s on a crowded machine,
19 s went into answers, those for the large view included. Each thread now caches the size of each relation's copies in each vnode.
We did not store that list, since each step would then read it from disk once for each vnode.

**One large group or partition became several times more costly.** Steps flush it to disk between its parts, and each new row then asked
the sorted runs for a count that nobody used. These are single runs of the queries of `large_sort_passes_memory_never`, with a
million rows on a worker of 32 MiB, in CPU-seconds of the worker on a busy machine.

| Query | Before steps | With steps | With `append` in place of `add` |
| --- | --- | --- | --- |
| `percentile_disc` | 6.8 | 52 | 5.6 |
| `lag` | 14 | 40 | 30 |

The sort in runs had been deleted for the sake of a swap file that then stayed. It is back for the two kinds of work that get a whole
vnode at once: a window and an aggregate's values. Its gain was not measured again. A step of the queries above is too small to use it.

**Some checks no longer tested what they were for.**

- `poison_batches`, `idle_pool_stops_producers` and the promise check's `retention` skip their stop and `RESUME` if the table is not
  stopped. They now run undivided too, and `poison_batches` fails if its table goes on.
- Two known issues seemed to be gone, but only their cases were. `count(*)` no longer reads the wide column, and a short chain of
  checkpoints keeps all recent changes. With a query that reads the column, and with twice as many changes of noise, both stand again.

`--undivided` keeps the assertions about stopped tables as they were. But those tests no longer show that default settings reach a stop.

Three memory tests passed their limit of 60 s while many clusters shared three cores: the large sort, the self-joined batch and the
spoiled swap file. We guessed that the last no longer swapped, and gave it other rows. That was wrong, and is undone: its workload
still swaps, restarts and ends with the right rows, in 13 CPU-seconds.

## Open

- `lag` over one partition on disk still costs twice what it did, since each part looks for its rows' neighbours in the sorted runs.
  A self-joined batch of three million rows costs 19.5 CPU-seconds in place of 14.4.
- `slow_workers_restart_large_epoch` still stands. In other runs, moves went on from the checkpoint within the epoch, so its cause may
  now be another.
- `stopped_table_takes_batches` does not get its table stopped, and did not before steps.
