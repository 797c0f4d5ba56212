# 0050: State is named by its contents, and every CREATE plans all views again

**Problem.** Views come one at a time, and should end up sharing as much as if they had come together. But sharing changes
operators: a second reader widens a join, a second constant joins an index. An operator with state can't just be changed.

## Options
We built only the third, so there are no figures for the others.
1. **Share only what is equal.** Two views with different filters or columns would never share a join, and in the BI mix
   hardly any two are equal.
2. **Fold views into one operator with one state**, as the starting design says: `port_id = 7 GROUP BY terminal` becomes
   `GROUP BY port_id, terminal`. Then each new member rebuilds the state of all the others, or the state covers every
   port from the start, which for a key such as `truck_id` is far more than the views ask for.
3. **Share the work and not the state.** Each aggregate has a node of its own, named by a hash of what it contains, which
   no other view can change. What is fused is stateless, and so is simply made anew in each catalog version.

**Decision.** The third. Joins are the exception, since there the state is the cost: a join's name includes the columns and
rows that it keeps, so a new reader may rename it. It is then built beside the old one, like a new view, and the older
views change over when the build ends. The graph is a function of the set of views, which a test checks.

Two kinds of view are left as they are, because their nodes could not be built again: those that read a table with
`retention`, and those that were stopped. Views of the first kind share joins only if one request made them.

## Cost
A CREATE takes as long as planning all views: 74 to 232 ms for the standard 1,200, 152 to 230 ms for the BI mix and 1.0 s
for 10,020 family views (one run), on a shared and overloaded machine. While a join is widened, both copies are in memory.

## What we got wrong
- A DROP at first only removed nodes. A test that dropped one of two views failed when we changed the order of lookups,
  and showed that a join stayed as wide as its dropped reader had made it. Now a DROP starts a background build if that
  frees a quarter of the joins that it replaces (8f10b7b). It does not while another build runs or a view is stopped, and
  then the width stays until the next CREATE.
- A cancelled build goes back to the older nodes. If it ended just before the cancellation, they were gone. We found that
  by reading, not by a test; the coordinator now refuses such a change.
- Filters that can fail at first stayed below their join. In the BI mix that gave 27 copies of the interval join behind
  `visits`, because `dwell_s` has a cast in it. They now rise like any other, and a copy that lets failing rows pass stays below.
