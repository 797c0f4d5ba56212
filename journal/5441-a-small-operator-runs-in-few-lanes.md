# 5441: A small operator runs in few lanes

## The problem
An operator keeps its keys on a few consecutive vnodes, and a worker dealt consecutive vnodes to different lanes on purpose. So each of a thousand small operators was called in up to six lanes, for a handful of records, and each lane of a ranking passed on its own first rows.
From one lane to six, the two stages after the kernel of orders grew from 3.4 to 4.8 CPU-seconds.

We first looked for a fixed cost to remove. In a profile of all of Courier with epochs of 8,000 events, the engine around the operators has about 9%: 2.2 for sending partial records, 1.6 for sorting records by lane, 1.5 for reading them, 1.3 for opening stages and 0.7 for lending tables.
The rest of the difference is in the operators, evenly. We take it for cache misses, which this machine cannot count. So the calls had to become fewer.

## The choice
A vnode's lane is `vnode * factor % 4096`, scaled to the lanes. The factor was 767, and is now 85. Any 48 consecutive vnodes are still spread evenly over all lanes, but 16 are in two or three of six, and 4 in one or two.
The planner already gives an operator fewer vnodes the more siblings it has. So each now has a width of its own. Nothing that is stored depends on the factor.

| Factor | Consecutive vnodes that cover all lanes | One worker | Four workers | Four, planned for 300 cores |
| --- | --- | --- | --- | --- |
| 767 | about 6 | 5.9 | 6.3 | 7.2 |
| 63 | 65 | 5.0 | 6.0 | 6.4 |
| 47 | 87 | 5.0 | 5.5 | 6.3 |
| 31 | 132 | 4.8 | 5.4 | 5.9 |
| 15 | 273 | 4.8 | 5.3 | 5.7 |
| 1 | 4,096 | 4.5 | 5.1 | 5.1 |

These are the CPU-seconds of those two stages in `engine_cost`, with workers of six threads and epochs of 15,000, 40,000 and 150,000 events. The factors ran at the same time and swapped cores, once each. Their digests were equal.

A second series had 5.8 and 5.9 for 767 with one worker, the same for 255, and 5.2 for both 85 and 63. Planned for 300 cores, and with fewer epochs, those were 4.4 to 4.7, 4.5, 4.3 and 4.2.
At 255, any 16 vnodes cover all lanes. So **the gain comes from operators with 16 vnodes or more**, and not from the smallest, as we had guessed.

## A lone view needs all lanes
We first chose 63, in commit 188dac22, and only then timed a worker that serves one view. A ranking has 48 vnodes, and a shortlist in a small pool has 16.

| Seconds on the clock for 6M events, three times in turn | 767 | 63 | 767 again | 85, and vnodes apart |
| --- | --- | --- | --- | --- |
| The top ten sums of 500,000 groups | 1.13, 1.08, 0.94 | 1.27, 1.31, 1.20 | 0.84, 0.77, 0.96 | 0.64, 0.60, 0.62 |
| The top ten rows of a keyed table | 2.7, 2.2, 3.0 | **4.9, 4.8, 4.9** | 2.5, 2.1, 2.0 | 2.3, 2.2, 2.0 |

These are of `engine_cost --threads 6` on a busy machine. The last column's build is half an hour younger, so it shows only that the loss is gone.
At 85 a ranking covers all lanes. And the first eight shortlists of a plan now take every third vnode, which their placement records. **A shortlist that an earlier release has stored keeps its 16 consecutive vnodes**, and so uses a third of the lanes until its view is created anew.

## The result
The factor 85 was not timed in real workers. These ran in turn on an idle machine of 32 cores, at `--rate max` with new seeds and unchecked answers. Courier had 4M events in steps of 80,000. Its share of orders was cut from 12M, in steps of 200,000.

| Thousand events a second; the workers' CPU-seconds | Factor 767 | Factor 63 | Ratio of the medians |
| --- | --- | --- | --- |
| Orders, four workers of six | 274, 297, 298; 99, 91, 92 | 341, 346, 345; 84, 81, 80 | 1.16; 0.89 |
| Courier, four of six | 395, 418, 439; 215, 207, 198 | 448, 480, 432; 194, 183, 202 | 1.07; 0.94 |
| Orders, one of 24 | 345, 346, 354; 71, 70, 66 | 356, 357, 360; 67, 67, 66 | 1.03; 0.95 |
| Courier, one of 24 | 445, 529, 467; 188, 158, 179 | 567, 453, 514; 150, 182, 164 | 1.10; 0.92 |

Only on orders do the ranges not overlap. In a large team an operator has few vnodes on each worker anyway, so the gain will be smaller there.

In the same series, four lanes for six threads took 447, 516 and 447 of Courier, at 181, 162 and 187 CPU-seconds. 24 lanes for 24 threads took 355, 313 and 379 of orders, at 81, 86 and 78. Neither is a clear gain in rate, so the numbers of lanes stay.

**Orders is still far from twice the 254,000 to 259,000 of 8af3d21d** in [journal 5200](5200-any-thread-takes-any-task.md). Its workers use 15 to 19 of their 24 cores, and at these costs all 24 would carry 450,000 to 550,000.
