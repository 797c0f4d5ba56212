# 2741: What a view covers is a filter on its facts' epochs

## The problem

Views over a table with a retention shared nothing across requests, since each might cover other rows, and none could be built again. With one `CREATE` for each view, Courier held six times the state.

## Two cases, and a mechanism for each

**No row has expired yet.** Then all views cover the same rows, and the table is planned as if it had no retention. The gateway asks the coordinator, which checks again when the backfill begins, and refuses the version otherwise.

**Rows have expired.** A kernel over such a table stores all columns of all rows, after the epoch in which each arrived. A later view is backfilled on a narrow store of its own. The log then knows its first epoch.
The next version of the catalog points the view's edges at the older store, with `epoch >= first` as one more condition. That needs no backfill, and the kernel knows nothing of it. If no other change comes, a gateway makes that version.

- *Rejected: the gateway chooses the first epoch beforehand.* Rows expire while it plans. Either the view covers less than was promised, or the collector must wait for every gateway.
- *Rejected: a symbolic bound that workers resolve.* They would have to keep a bound for each version through restores, new pools and splits.
- *Rejected: a wider store for newer epochs, beside the frozen older one.* It would store no unread column, but every old view would read a growing union of stores.

## Figures

Courier's 1,200 views had 300,000 events at 10,000 a second, on one worker, with seed 8123. The CPU time is that of all nodes. Each figure is from one run on a busy machine, in a quick build.
In each run, the 450 to 573 views that there was time to compare were equal to DuckDB's.

| How the views were made | µs an event | bytes of state an event |
| --- | --- | --- |
| one request, no retention | 86 | 1,042 |
| one request each, no row expired | 92 | 1,009 |
| one request each, after rows had expired | 94 | 1,111 |

## What went wrong

- A store first got a new column when a view that read it moved in. It had by then stored rows without that column, and an edit replayed them with NULL. Now it gets the column in the version that adds it, or never.
- Resumed views can now be planned again. A change of the catalog during that backfill forgot how their old nodes place their keys, and a top-N showed four rows for two. The fuzzer found it.
- The fuzzer's two other findings were faults of the in-process cluster, which kept stopped views' input otherwise than the coordinator does.

## Open questions

- Once rows have expired, joins that are no lookups are still private to a request. Sharing them needs the epoch as a column of the join.
- A complete store keeps columns that no view reads, for as long as it runs. Leaving out unread `jsonb`, `bytea` and arrays would bound the worst case.
- A store keeps the epochs that only dropped views covered.
- A column that is added during a backfill is missed by the store. The next view then begins a second one.
