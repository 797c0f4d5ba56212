# 5322: Spatial joins forget, and are shared

**Forgetting.** `FOR SYSTEM_TIME AS OF` without a key is a join with periods, whose ends come from `lead()`. A new version shortens the last period, so the join retracted and added all pairs of that period, and had to keep every position to do so.
Journal 5141 designed an operator of its own for this. That was not needed. The comparison with the period's end is now a marker, `before period ends`, and the end comes out as NULL, since nothing else reads it.
The retraction and the addition then cancel for every position before the new end. So a position can be forgotten once it is behind the frontier of the ends, by the sweep that a join on a band of time already has.
Two lines of `forgetting.sql` hold the state flat, and compare the answers with those of a cluster that forgets nothing, through faults, backfills and resumption.

**Sharing.** Two views shared a spatial join only if their conditions were equal. An inner join is now normalized to `boxes meet`, with the exact predicate above it. So `ST_Covers`, `ST_Within` and `ST_Intersects` over the same shapes, with any filters, store the positions once.
The price is that the pairs whose boxes meet leave the join with their fences, before they are tested.

**The tree is kept between epochs.** It was built for each step, and only if the step had a probe for every 64 fences. Other steps sought through the ordered state. The kept tree holds only boxes, and is no state, so a rollback or a move need not know of it. Up to 32 fences that came later are tested one by one.
