# 2719: A review of the kernel and of shared stores

## What was tried

A script ran real processes beside PostgreSQL 18. One thread wrote facts and edited, deleted and re-pointed dimension rows without a pause. Another created, replaced and dropped random views, with paths of up to four lookups, windows,
rankings and divisions by zero. Most views read a table with a retention of a few seconds. Each view was compared with PostgreSQL over the batches that its `covers` names, and `covers` with what the table retained just before and after the `CREATE`.

The runs mixed that with added and dropped columns, `TRUNCATE`, changed retentions, concurrent and cancelled DDL, a watermark, stops and `RESUME`, a second pool, a split and a merge of teams on 21 workers, restores, an upgrade from ee39a249,
40 or 64 MiB of memory, and kills, pauses, joins, leaves and restarts with empty disks. Two other scripts compared aggregates and lookups over 14 types, and struck faults into replays of a million facts, which DuckDB checked.

## What did not hold

**A restore made shared stores wrong.** It renumbers the epochs that are in no page yet, while the stored facts kept the old numbers. A later view whose first epoch was among those was backfilled with their rows, and then filtered them out of every replay.
Now a fact's epoch and a view's first epoch are the numbers that they were sealed with. The ledger lists what each restore has raised, and an epoch that is run again carries its first number. So `covers` also agrees with the acknowledgements from before a restore.

- *Rejected: stamp facts with their epoch's time,* which no restore changes. It needs no list, but takes several more bytes for each fact, and the in-process cluster gives many epochs one time.

**An expired row could stop a view that did not cover it.** Terms are evaluated for a whole chunk, and the filter on the epoch is only one of a view's conditions. So a runaway row stopped each view that had joined the older store, at the next edit of its dimension.
A replacement that discards its history would join that store again. Now a store stays private if a reader gives a fact's column to a function whose time its input does not bound. No view of Courier uses a regular expression, `repeat` or a padding.

- *Rejected: replay each range of epochs as a chunk of its own.* That needs no list of functions, but a thousand views may have a thousand first epochs.

Nothing else differed. On 21 workers that shared four cores, three reads without `min_epoch` lacked the latest writes and were right a second later, which the manual allows when results are over a second behind.

## Wrong guesses

- Merging stores looked as if it could make a cycle, when a view looks up what is computed from the older store. Such lookups get ordinary joins. A test now keeps that case.
- The first runs with stops stopped nothing: the runaway text was so long that it was an ordinary error.

## Open questions

- Neither the fuzzer nor the tests of backups found the first fault. A restore belongs among the fuzzer's faults.
- The list of functions that can run away is kept by hand in the planner. It belongs with the functions' definitions.
- A view still evaluates its terms for a dimension row that only uncovered facts reach. That row can be edited, so the view can be resumed.
- Subscribers' deltas were not compared here, only the views' rows.
