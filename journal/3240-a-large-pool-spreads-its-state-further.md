# 3240: A large pool spreads its state further

## The problem

At 2M events a second, a member has 500 ns for each event of the whole input. `engine_cost --trace` gives each operator's time on each member. We ran Courier's three large teams on 75 members each, with epochs of 200,000 events,
a business sized for 200M events, and three draws of the views. The teams were divided by a script. Over the first 5M events the mean member took 80 to 140 ns, and the busiest 170 to 250.

Most of the excess was aggregates on one to four vnodes, at 40 to 110 ns each. [3020](3020-a-short-epochs-facts-go-to-few-workers.md) had accepted that, from one draw. The orders' kernel also had 1.8 times the mean on one member,
since 256 homes fall unevenly on 75 members. And a large DISTINCT on 16 vnodes would hold over a gigabyte in each after ten minutes.

## The options

More vnodes for everybody had cost 16 members a tenth ([2720](2720-small-aggregates-on-few-vnodes.md)). Moving groups when a vnode grows busy would be best, and is as hard as it was then.
So the planner now takes the pool's number of workers as its guess at the rate. A pool of under 32 places its state as before.

These are single runs on a machine with a load of 100 on 32 cores. Equal runs differed by up to a fifth in CPU time, so the ratios are the better guide. All digests were equal.
Each cell has the busiest member over the mean, and then the sum of the stages' slowest members over the mean.

| vnodes that a table's aggregates share | app events | pings | orders |
| --- | --- | --- | --- |
| 512, as before | 1.85; 3.3 | 1.86; 3.0 | 1.80; 3.7 |
| 4,096 | 1.23; 2.3 | 1.33; 2.1 | 1.81; 3.1 |
| 16,384 | 1.18; 2.4 | 1.29; 2.2 | 1.82; 2.9 |
| **at least 16 each, and more for joins, shortlists and keyed facts** | 1.18; 2.2 | 1.25; 2.2 | 1.92; 2.9 |

The busiest member of the orders had the one `ntile` ([3241](3241-three-operators-that-held-up-one-member.md)). The second busiest went from 1.45 times the mean to 1.12.
**The price was 10%, 12% and 35% more CPU time in these runs**, and 1 to 4% more state. A later run of the orders had 17% more. Rankings pass on more rows, and each aggregate is called on more members.

## Rankings

A ranking was held to 48 vnodes. One with a group for nearly every event then copied a vnode's table for 17 ms after 20M events, and that grows with the history. Keys of 30 bits of entropy now use all vnodes of a placement of up to 512.
In one pair of runs of the app events, the four largest rankings had 11 calls of over 3 ms in place of 51, between 8M and 14M events. They passed on 30 to 55% more rows.

## What format 3 keeps

`Partitioner` and `Paging::new` stay as they are. No uneven load that we found came from a wrong estimate of entropy that the stored numbers of a `Placement` could not mend.
Pages for integers with three grouping columns would save 2% of the state for 0.3% of the time ([3030](3030-sparse-distinct-pairs-share-pages.md)), on one draw. That is too little evidence for a change. The widest pool gives an aggregate at most 512 vnodes, so its DISTINCTs keep their pages.
The session with 1% of the app events put no paged DISTINCT among the worst operators.

## Open questions

- A pool that grows keeps the narrow placements of its older views. A replan could rebuild those that are not over a retention.
- Workers are counted, and not their threads.
- A ranking on a table with under sixteen aggregates still has 48 vnodes, since its placement can't be told from format 2's if they are one or two, and its top-N would have too many senders.
- The top-N behind a ranking of 100 rows gets up to 16,000 changes an epoch, and now and then takes 60 ms. A bound that all threads shared would cut that.
- Slices of 4,096 rows put a team's facts on 16 to 19 of its 75 members, which costs an epoch about 6 ms.
