# 0402: What the audit found, and what it missed

This is the record of the audit's runs, of the defects that they found, and of the audit's own faults. [Verification](../docs/explanation/verification.md) describes the audit, and has its latest results.

## Runs

| code | seed | passed | answers compared | failures |
| --- | --- | --- | --- | --- |
| `35ef075` | 100 | 45 of the 47 of that time | 1,753,551 | findings 7 and 8 |
| `ee57f1c` | 400 | 49 of 51 | 2,256,632 | `flood`, 10.3 s ahead (finding 10); a node hung up by the audit's own shell |
| `fd8d3c8` | 500 | 51 of 51 | 2,259,724 | |
| `6eb7e98` | 600 | 50 of 51 | 2,138,986 | `split_pairs` (finding 11) |
| `08a17fc` | 700 | **51 of 51** | 2,234,366 | |
| `08a17fc` | 701, 702 | 4 of 4: `flood` and `split_pairs` | 228,205 | |

`08a17fc` has fixes 1 to 11, and these are all its runs. The machine was shared, with loads of 12 to 85 on 32 cores
before, and of 4 to 42 for the last two lines.

The audit now has 65 scenarios. These runs are older than the six of the next section, and than `replaced_views`, `altered_tables`, `moving_views`,
`replicas`, `runaway_views` and `poison_batches`.

None of these runs lost or doubled a row, or sent a message out of order. They found:

1. The catalog did not say from which epoch a view covers a table with a retention. Fixed in `c2cbb59`.
2. A view whose query fails on the rows that are already there is answered with 200, and has failed. That stays, and
   [the guarantees](../docs/guarantees.md) now say so.
3. With leaders changing during a stall, batches were acknowledged over 10 s ahead of the results. Fixed in `e3e93a6`.
4. With most workers gone for good, two coordinators handed the lead back and forth for ever. Fixed in `e3e93a6`.
5. Workers that could dial out but not be dialled got the healthy ones given up in their place, and results stopped. Fixed in
   `0ef8611`. The seed that had failed two runs in three then passed three in three.
6. After a view was dropped and made again, a gateway that was behind gave a *new* subscriber the dropped view. Fixed in `3fe3157`.
7. A missing log entry was named only in the coordinators' logs, and not in the status. Fixed in `b2029e4`.
8. A listing began again whenever one of its pages failed, so on a failing store no coordinator took the lead. Fixed in `7da5de6`.
9. With workers that were too busy, acknowledgements were up to 26 s ahead of the results. Fixed in `6b15f00` and `4b0f469`.
10. `flood` still got over 10 s ahead in about one run of four. At `ee57f1c` a new leader forgot how slow the workers were
    (10.3 s), which `f0c832c` mended. At `6eb7e98`, seed 400, under a load of 70, the epochs grew fivefold in one step and
    acknowledgements were up to 14 s ahead. Since `b198ac0` they grow step by step, and five runs of five passed: seed 400 twice,
    and 700 to 702. **That is too few to rule it out**, the load of 70 was not reproduced, and no unit test holds the steps.
11. A worker that was given up again and again waited up to a minute to rejoin, although its links had healed. Results went on,
    but `split_pairs` took more than its 150 s in one run of seven. Since `8d06d6f` the wait is at most 30 s, as
    [the guarantees](../docs/guarantees.md) say, and four runs of four passed: seeds 600 and 700 to 702.

### Since replans, pools, live queries and state on disk

The runs above are older than those features. A checker who wrote none of them added the six scenarios from `during_replans` to
`busy_backups`, and ran them on a machine with loads of 55 to 160. The whole audit was not run again by that checker.

| code | seed | passed | failures |
| --- | --- | --- | --- |
| `a11437f` | 800 | 3 of 6 | finding 12, in all three scenarios with live queries on disk |
| with fix 12 | 800 | those 3 of 3 | |
| with fix 12 | 801 | 5 of 6 | finding 13 |
| with fixes 12 and 13 | 801 to 803 | 2 of 3: `moving_errors` | finding 14 |
| `84fe0d4` | 810 | 7 of 8, with `failing_view` and `replaced_views`; 244,663 answers | finding 14 |
| `d3f8325` | 820 | 7 of 8, with `moving_views` and `replaced_views`; 251,174 answers | finding 14 |

12. A read of many pages kept its epoch for 20 s after its end. On a small worker the undo records filled the memory, and an innocent view
    was stopped. [Memory and disk](../docs/explanation/memory-and-disk.md#when-memory-limits-the-rate) says what happens now.
13. **A wrong answer.** A live query that was started while its view was in error gave all its rows as changes when the view healed. A
    subscriber who resumed there from before the error got rows twice, and kept deleted ones. Fixed in `85ddb68`.
14. A live query could not be loaded at an earlier epoch while its view was in error, since workers then gave no rows. So a subscriber
    who resumed across an error got a snapshot within her 60 s. Workers now give the rows that do not fail to a gateway that asks for them
    ([journal 0235](0235-resuming-across-an-error.md)), and `moving_errors` passed with seeds 1 to 3.

`during_replans` was corrected once. It had taken a gateway's log line for a replan, but views that come and go can keep one from ever
being stored. It now holds those views back, and goes on until `EXPLAIN` has changed.
A second reader found that its faults could still miss the backfill, which is short. It now crashes nodes when the status shows the backfill,
and fails if that never happened. With seeds 830 and 831, three runs passed, and the fourth failed because it saw no backfill. The runs in the table
did not have this check. The scenario needs a longer history before it can be relied on.

An outside checker with its own clients also passed at `a11437f`: on Tidewater with 1,200 views in eight scenarios (calm, joins and leaves, crashes,
pauses, a slow worker, overload, bad input, mixed faults), and on Courier with 60 views under mixed faults, with ample memory and with 64 MiB.
It missed one time limit: with 64 MiB, results took 2.25 s during a leave, where 2 s are promised.

Two checks of the simulator had been loosened for runaways and pools, and are strict again. A gap in an epoch's input must consist of whole
slices of the table that gets stopped, and what a layout says is built must equal what the loaded state has recorded.

### The whole audit again

A checker who had written none of the code ran all scenarios, at loads of 25 to 100.

| code | seed | passed | answers compared | failures |
| --- | --- | --- | --- | --- |
| `3a88d96` | 9101 | 62 of 64 | 2,655,430 | finding 15; `exploding_join` was out of date |
| before fix 15 | 9101 to 9103 | 2 of 3: `flood_on_new_leader` | 98,346 | finding 16 |
| with fix 15 | 9101 to 9104 | 4 of 4: `flood_on_new_leader` | 111,201 | |
| `5457b7f` with `62b61a4` | 9300 | 64 of 65 | 2,682,176 | finding 17 |
| with fix 17 | 9300, 9301 | 7 of 8: `bad_store`, `rude_store`, `storm`, `flood` | 283,286 | `flood` took over 150 s (finding 16) |
| with all of fix 16 | 9300, 9301 | 4 of 4: `flood`, `runaway_views` | 80,116 | |

15. A new leader found the epochs since the checkpoint already computed, and credited their 15,000 rows to a tenth of a second. Its epochs grew from 3,000 rows to 34,000, and batches were
    acknowledged 29 s ahead of the results. A recovery hides this, so `flood` met it only because the worker that it kills had just been put out as a straggler. Fixed in `8a702e5`.
    `flood_on_new_leader` kills only the leader, but did not bring this about in three runs without the fix. A unit test holds it.
16. While epochs were slow because of one view, each `DROP` of another view cost a rollback. Three in a row added 4.6 s to an epoch, which was computed 11 s after its acknowledgement.
    The audit measured 19 s, but for 8 s of those none of its subscribers got any message, so its own process had most likely stalled. `62b61a4` was meant to fix it,
    but left out views that are suspected for their allocations, and a later `flood` had 24 such rollbacks. Since the second fix, two runs have had none.
    In that `flood`, about 530 producers also had to send their batches again after the crash, at 4,500 rows a second. That can bring the scenario near its limit on a busy machine.
17. A gateway's delivery threads could not open connections. One that read a catalog from a bucket panicked if no connection was idle. Fixed in `28a69f6`.

`exploding_join` expects its view to be stopped. Since large epochs go to a swap file, its 28.8 million rows fit, also on disks of 64 MiB, and the view stayed right.
The scenario now gives each worker a disk of 16 MiB, and is otherwise unchanged. Its last batch then waited 34 s, until the view was stopped.

Reading the tests found two more gaps. The simulator's `--changes` had its clock skew limited to 5 s, which hid that a leader whose clock is ahead cost every subscriber
who resumed a snapshot (fixed in `6f85094`). And the in-process cluster hardly ever drew a backfill step that overlaps with earlier epochs. Now it does, and no answer was wrong.

### Smaller findings

It also found that `GET /v1/catalog` on a gateway that was behind left out a new view, which `b0bc1ad` fixed.

One cost remains: a view that explodes in its build while a worker dies held up all views for 1.7 to 4.2 s.

### Wrong answers that the audit missed

Reading and fuzzing found these late, in code in which the audit had seen none. All are fixed, but they are reason to expect more:
above all in rare plans, in views that come to share state, and at extreme sizes.

| what was wrong | fixed in |
| --- | --- |
| A join with an unread single row lost a condition that was always false, so rows appeared. | `b66ff14` |
| A new top-N beside one over the same aggregate was sent retractions of rows that it never had ([journal 0110](0110-leagues.md)). | `444e3d1` |
| A gateway that was behind ran a `SELECT` by a name's earlier meaning ([journal 0131](0131-a-cut-off-gateway.md)). | `e7a8c80` |
| A Kafka topic that was made anew was read from the old offsets, which skipped records ([journal 0130](0130-topics-and-secrets.md)). | `aeb8ed8` |
| Counts wrapped around: in a join of four times 60,000 rows, in a sum of many large pairs, and in a series or union over them. | `0873fe0`, `e46ae50`, `4e8f267` |
| A window with over ten million repeated rows dropped changes, and a later view took over its state. | `e0e1bea` |
| A batch that made over 256 MiB of text lost its retractions, or its rows in a filter. | `42cb9cb`, `fdfb910`, `928648c` |

Most cases of the last three lines now end the view with an error: see [the limits](../docs/reference/limits.md#sql). The audit reaches none of these
sizes. Since then, the bounds on counts have been replaced by checked arithmetic.

### The audit's own faults

`audit/spoil.py` spoils a good record in nine ways, from a lost row to a false lag, and the judge reports each. Five things in the
audit were corrected after they failed:

- A subscriber whose *first* request arrived after a drop was judged against the dropped view, although without `after` it is
  rightly given the next view of that name. The drop now waits for its snapshot.
- A repeated `progress` made a 72 s old epoch count as young, so the snapshot that followed was taken for a breach.
- It sometimes hung without a verdict, because Python forgot a subscriber's cancellation
  ([journal 0160](0160-an-audit-that-always-answers.md)).
- It sent SIGTERM to a process in the millisecond of its start, and expected an exit with 0. It now waits, for at most 5 s, until
  the process catches that signal.
- A node that was paused just when the shell behind the audit ended got SIGHUP. Nodes now have process groups of their own.

Two other changes had made it weaker, and were undone: a run in which the machine's clock jumped was not judged for lag, retention
or resuming (`c8d1e2e` to `0df4090`), and `flood` timed only the last batch of each epoch (`9b3ee0d` to `b428392`). The whole runs
with seeds 400 to 600 had both weaknesses, and those from 700 on had neither. A checker who wrote none of it reviewed these changes
and the last three corrections. Only the wait before SIGTERM still asks less than before.
