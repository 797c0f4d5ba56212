# 3011: Cells are made once they would have paid

## The problem

Cells cost Courier's 4M events 6% of the CPU time and 77 bytes an event ([3000](3000-cells-of-heavy-keys.md)), since most keys are edited only once in so short a run.

## What was tried

All of Courier ran in `engine_cost`. The short run has 4M events on four members. The long one has 3M events of a new seed on one member, and stands for eight minutes. All digests of a run were equal.
The machine's load was about 100, and the CPU time of one rule varied by a third. So the table has counts, which are exact.

| A key becomes heavy | Short: MB of state | million rows out of kernels | Long: MB of state | million rows |
| --- | --- | --- | --- | --- |
| never | 1,883 | 74.8 | 1,382 | 133.7 |
| with 64 facts, and a credit of 16,384, as before | 2,210 | 64.2 | 1,835 | 89.7 |
| with 512 facts | 2,127 | 65.5 | 1,716 | 91.0 |
| with 2,048 facts | 2,057 | 67.4 | 1,632 | 94.4 |
| **with a credit of as many as the facts so far** | 2,045 | 69.9 | 1,711 | 91.8 |
| with that credit and 512 facts | 1,998 | 70.5 | 1,628 | 93.9 |

## The choice

A reader needs as much credit as adding all facts so far to cells would cost. That only puts cells off, where a higher count of facts would deny them for good to the keys of a large cluster, whose threads each have few facts of a key.
A key with 131,072 facts needs only the old credit, since a rare edit of a huge key would otherwise hold up many epochs before it paid. That exception changed no count in the table.

The short run's loss is halved, from 82 bytes an event to 41, and the long run keeps 95% of the rows that cells spared.
Side by side, once each, the new rule took 2% less CPU time than the old in the short run, and 2% more in the long one. Both are within the noise. **So no rule removed the loss, and no gain in CPU time is shown.**

## Open questions

- In the long run, cells spared a third of the rows, but no CPU time that could be told from the noise: 26,700 events a CPU-second with the old rule, and 27,800 without cells. Only the last tenth was cheaper, at 43 µs against 50. Repeat that on a quiet machine, and for longer.
