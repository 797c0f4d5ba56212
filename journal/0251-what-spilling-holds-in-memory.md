# 0251: A worker that spills is bounded by its unsaved changes

**Problem.** Spilling worked, and the workers still outgrew their budget. Two workers of 256 MiB ran Nexmark q20 at 300,000 events a
second. Their tables and journals reached 450 MiB each, and one process 1,034 MiB.

## Changes that no checkpoint holds yet
Only what a checkpoint holds can be flushed. Until then a change is in its shard, in the journal and in the views' recent changes.
Producers were held back when a worker reported 90% of its budget, but a second of input was on its way by then: one checkpoint had 108 MB of changes.

**Decision.** Each checkpoint reports the size of its journals. The coordinator works out what a row costs the worker that it costs the most,
admits unsaved rows up to an eighth of the budget in journals, and orders a checkpoint at a third of that. Until the first measurement under a
catalog it presumes 250 bytes a row. In the same run, tables and journals then stayed under 200 MiB a worker, and the process under 655 MiB.

**Price.** With little memory, the rate is bounded by that allowance divided by the time that a checkpoint takes, which a distant store
lengthens. Epochs are smaller too, and the standard mix owes much of its speed to large ones.

## The allocator
It keeps freed pages for a second and asks for huge pages. The same view at 250,000 events a second for 18 s, one run each:

| | largest process | workers' CPU-seconds |
| --- | --- | --- |
| pages returned after 10 ms | 429 MiB | 26.5 |
| and no huge pages | 336 MiB | 31.1 |

So a worker turns both off when its process first reaches `--memory`, and one whose state fits keeps them. We first turned huge pages off only
100 MiB later. Two workers of 48 MiB then peaked at 438 MiB together, against 354 MiB without huge pages from the start.

## What is still over
We wanted no process more than 200 MiB above its budget. With the 1,200 standard views, workers of 96 MiB averaged 381 MiB at their peak, and with
Courier, workers of 128 MiB averaged 423 MiB. Their tables, journals and caches were about within the budget. We have not broken down the rest, which includes
the compiled views, an epoch's records and a checkpoint's copies.

One batch is never split over epochs. At full speed the benchmark sends q20 about 100,000 events at a time, and a worker of 32 MiB stops the view in its first such epoch.
