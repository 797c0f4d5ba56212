# 1795: Four known issues, looked at again

Cases: `workers.culprits_one_by_one`, `workers.two_runaways_stop_slow_neighbour`, `workers.chance_deaths_stop_wide_view` and `promises.costly_epoch_outruns_results`. All four remain open, and no fix was built for this page.

[1406](1406-one-runaway-costs-no-neighbour.md) and [1521](1521-acknowledgements-keep-the-workers-pace.md) argue that they have no full fix. That is right for one of them. For the others a fix exists, and this page says what it would take.

## Several runaways in one epoch

The first two cases are one bug. To know that a view passes the limit, a worker must run it for that long. With five runaways, one thread and the default limit, that is 10 s, and the first case allows the other views a wait of 8 s.
So some view must be given up sooner, and nothing tells it from one that needs 70% of the limit. **No rule for the limit passes both cases in general**, as long as all views of a pool pass an epoch together.
To halve it only after the third runaway would just move the second case along by one.

The way out is that of [1527](1527-the-weakened-promises-in-the-documents.md): leave a view out for now, and try it with the whole limit once the others have caught up. We looked at two forms of that.

| Form | Why it was not built |
| --- | --- |
| Stop the view, and `RESUME` it automatically. | The view is stopped all the same. Its subscribers get `view_failed`, its readers are stopped, and it gets a new id. That saves the operator one statement, and leaves P57 broken. |
| Leave it out of one generation, take no checkpoint, and have the next generation replay it from the same checkpoint. | This would end both bugs. But meanwhile the view is behind its pool. Workers, `uplink` and `delivery` know one finished epoch for a whole pool, so each read, subscription, live query and change of the catalog would have to learn to wait for one view. There was no time for that. |

## Chance deaths

The case kills the worker whenever it has passed 250 MiB, ten times, and demands no stop. `trial_keeps_killing_workers` kills it whenever it has passed 400 MiB, without end, and demands a stop.
Up to the tenth death the leader sees the same in both: each worker dies at the same size, while the same view is growing. Whatever number of deaths it waits for, a killer that gives up just after that number gets a sound view stopped.
**No rule can pass both for all numbers.** A count between ten and fifteen would pass these two cases and no others.

A worker could take its size at death for its real budget, and swap out the rest. That would avoid the deaths in both cases, but only if the killer's size is over 200 MiB above the smallest budget. It also overrides `--memory` on a guess.

## Acknowledgements ahead of a costly epoch

What an epoch costs is unknown until it has been computed. So any acknowledgement that is given before that can be over 10 s ahead of its results, unless the view is stopped, which P57 forbids for overload.
The only fix is to acknowledge every batch only when its epoch has been computed, however long that takes. The interface allows it, since a producer that gets no answer sends its batch again.

We rejected it, because it makes other things worse:

- Each batch would wait for its results, also in a recovery, and would not be acknowledged at all while the default pool has no worker.
- A sealed batch can't be refused any more. So under overload its producer would time out, where P28 promises a 429.
- A batch without a `seq`, such as an `INSERT`, would then have an unknown outcome, and counts twice if it is sent again. A late result is the lesser harm.
