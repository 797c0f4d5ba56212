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
Courier, workers of 128 MiB averaged 423 MiB. Their tables, journals and caches were about within the budget.

We had guessed that the rest was the compiled views, an epoch's records and a checkpoint's copies. A heap profile of a 96 MiB worker with the
standard views at 150,000 events a second peaked at only 114 MiB of live allocations, about 15 MiB of them the catalog and the compiled views.
The program's own pages are 31 MiB. Most of the remainder was free memory: with huge pages allowed at its start, the allocator returns only
ranges of 2 MiB, and turning them off later does not change that. A worker at its budget now also lowers that size to 64 KiB, and has the allocator
look for free pages sooner. We changed four options together. These are the largest process at full speed, one run each, on a machine with a load of about 100:

| two workers | `--memory` | before | after | workers' CPU-seconds, before and after |
| --- | --- | --- | --- | --- |
| standard mix, 12M events | 96 MiB | 326 MiB | 262 MiB | 20.2, 22.7 |
| standard mix, 30M events | 96 MiB | 353 MiB | 332 MiB | 85.3, 75.0 |
| Courier, 400,000 events | 128 MiB | 415 MiB | 349 MiB | 142.8, 117.9 |

So two of the three still miss the goal, by 36 and 21 MiB. The longer standard run stays near 200 MiB, and its peaks are short. A profile
at full speed had 234 MiB live at its peak, with the tables and journals well past their share and over 30 MiB of a checkpoint's copies. Its
epochs had up to 300,000 rows. We suspect that admission lags when rows become dearer, and have not tested that.

One batch is never split over epochs. At full speed the benchmark sends q20 about 100,000 events at a time, and a worker of 32 MiB stops the view in its first such epoch.
