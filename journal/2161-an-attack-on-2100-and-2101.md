# 2161: An attack on 2100 and 2101

An independent review tried to break both fixes with real processes. It found no loop, no lost row and no wrong answer.

## The trial of an inherited epoch

For [2100](2100-a-takeover-stopped-a-table.md), one worker of 32 MiB got a batch of three million keyed rows. It may take 232 MiB.

| Then | Result | Peak in MiB |
| --- | --- | --- |
| nothing | The table is stopped. | 178 |
| The worker is restarted, alone or with the leader. | The batch is swapped, and the view is right after 7 to 8 s. | 211 |
| the same with six million rows | The view is right after 10 s. | 212 |
| the same with a `--cache-size` of 256 MiB | The view is right. | 210 |
| the same with one of 64 MiB | The table is stopped after its trial. | **297** |
| that with six restarts in 9 s | The table is stopped. | **292** |
| The batch comes 5 s after a worker's loss and the leader's restart. | The table is stopped. | not measured |

So an oversized batch is either applied or stopped. But a trial on a disk that has no room passes `--memory`, which is the known issue `full_swap_passes_memory`. The fix has opened another way to it: the earlier build stopped that table at once, at 175 MiB.

## A spinner among cheap batches

For [2101](2101-a-flood-beside-one-large-batch.md), a view over a retention took several milliseconds for each row of a batch of 20,000. It filtered out twelve batches of 1,000 in the same epoch.

| The view spins | Before the fix | After it |
| --- | --- | --- |
| in four branches of a `UNION ALL` | stopped after 22 s | stopped after 28 s |
| below and above an aggregate | not stopped in 90 s | the same |

The fix costs what its page says. But the pool waited for all that time in both builds, which breaks P58. That is now [a known issue](../docs/reference/known-issues.md), with the case `caveats.spinner_among_cheap_batches_holds_up_its_pool`.

The counts are the same as for a flood of twelve costly batches beside a large cheap one, which must not be stopped. So it has the cause of `large_batch_stops_flooded_view`: a step does not know which batch its rows are from. We built no fix.
