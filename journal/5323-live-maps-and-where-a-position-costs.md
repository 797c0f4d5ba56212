# 5323: Live maps, and what a position costs

## Viewports

| Option | Why, or why not |
| --- | --- |
| An R-tree of the readers' rectangles, which each change probes | It changes with every drag, and would be a second way to hand changes to live queries. |
| **An R-tree of each epoch's changes, which each reader probes** | It is one more kind of the arrangement that live queries already share. Policies, resumption and loading at an earlier epoch work as they did. |

A list of the nearest is a page whose first sort key is a distance. Its window's bound is then a radius, so it probes the same tree. A row whose distance fails sorts first and has a box without an end, so a page has the same errors as a view.

**Parameters do not change within a subscription.** A gateway keeps nothing about a subscriber that another gateway lacks, and a message to an open stream would need that. The hook lets one query finish, keeps the old one live meanwhile, and skips to the latest values.
So each step of a drag sends the whole viewport again, and not only what has come into it.

## Figures

`scripts/bench-maps` is the benchmark. The machine had 32 cores and a load of 50 to 250 throughout, and the builds were incremental with some crates at a low level of optimization. **So the CPU times are high and noisy, and freshness at the full size was not shown.**

| Run | Workers, µs a position | Gateway, µs a position | Freshness, p99 |
| --- | --- | --- | --- |
| Full size, storing and the join | 11.9 | 1.4 | 373 ms, and 3 to 15 s in two other runs whose workers got too little CPU |
| Full size, with 5,000 maps that want every epoch | 10.4 | 10.6 | 8 s |
| Full size, with the join, in two later runs | 12.0 and 13.0 | 1.3 and 1.4 | 453 and 667 ms |
| The same, with 5,000 maps that want news every 250 ms | 14.3 and 14.4 | 6.0 and 8.5 | 3.7 and 2.7 s, while other programs took part of the gateway's two cores |
| The same, with 20 new viewports a second | 14.3 and 13.9 | 6.5 and 8.8 | 8.6 and 2.4 s. A new viewport took 15 and 8 s at the median. |
| A fifth of the trucks and maps on two cores, with the join | 12.0 | 2.5 | 399 ms |
| The same, with 1,000 maps that want news every 250 ms | 11.1 | 9.5 | 443 ms |
| The same, with five new viewports a second | 13.7 | 11.3 | 485 ms |

Every run that ended had all maps and the join right. PostGIS took 42 µs a position by the clock for the join alone, and 4.5 µs to store it. That is one statement over 200,000 positions, without a log. Its backend's CPU time in another run suggests 25 µs.
With fences of 1,000 corners we took 28 to 37 µs and PostGIS 38 µs, so **large fences miss the factor of two**.

| Change | Before | After |
| --- | --- | --- |
| The tree of fences is kept between epochs. Batches of 250 positions over 50,000 fences | 68 µs | 17.5 µs |
| The same, in batches of 2,500 | 15.4 µs | 8.7 µs |
| Probes are sorted by their boxes, shapes are decoded by words, and points have short paths. Batches of 2,500 | 8.7 µs | 7.4 µs |
| The workers sieve the scans of up to four live queries. A new viewport's first rows, at the median | 595 ms | 40 ms |

Each figure is one run, and the builds also differ by other changes of the engine.

## What stands in the way

- **The join waits for memory.** With 32 corners, the tree takes 9% of a worker, finding a box's row in the ordered state 17%, and decoding and copying fences 12%. The test of a point in a polygon takes 1.4%.
  We had planned to cache prepared fences, and that would save only this last part. A copy of the small rows beside the tree would save the 17%, for twice the memory.
- **A large fence is decoded for each pair.** With 1,000 corners, decoding and copying take 34% and the test 16%. Decoding with `memchr` gave no gain that we could measure, and was dropped. An index of a fence's edges helps only once a column can refer to a shape without copying it.
- **A new viewport scans its view.** Once more than four wait, the workers send all rows again, which probably keeps that queue long. An index on a `BoxKey` would need workers to skip along the Z-order, and would double the cost of storing a position.
- **The gateway's time is spread thin** over 5,000 small projections and messages. No function has more than 4% of it.
