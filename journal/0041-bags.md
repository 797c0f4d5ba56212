# 0041: The facts of a lookup are filed only as fast as they are read

**Problem.** A join of a stream with a keyed table must keep every fact, since the dimension's row may change. At first
facts went into the index like any row (34c51a0). On the BI mix, tree insertions and their comparisons were about a
quarter of all CPU, for an order that nothing read: a dimension's change wants all of a key's facts, and comes once in
1,000 events or less.

**Options.**
1. The index: a probe and, under a hot key, a tree insertion for each fact.
2. A chain of records for each key. No order, but still a probe for each fact. Not built.
3. No structure at all: append to the vnode's pages, and scan 4 bytes a fact to find a key. That is ruinous when the
   right side changes often, as when two aggregates are joined, and nothing at `CREATE` says which case we have.

**Decision.** The third, turning into the first by itself. Each scan of a vnode pays for filing 1/256 of its backlog in
the index (7450c2d). A vnode that is never read costs a copy, and one that is read all the time is an index. Filing a
share at each scan, rather than everything at the 256th, keeps all vnodes from doing it in the same few epochs.

A backlog is netted when half of it may be waste: after enough retractions, or when it has doubled. If that frees
little, the next try comes at eight times the size. So narrow facts that repeat still take bounded room.

Pings joined with trucks, carriers and ports: 6M events, 4 members, alternately, on a shared machine. Answers were equal.

| | CPU s in the joins' levels | events a CPU-second | state |
| --- | --- | --- | --- |
| index | 8.8, 9.9, 11.6 | 548k, 511k, 427k | 900 MB |
| bag | 5.6, 6.1, 6.2 | 791k, 747k, 704k | 826 MB |

**Price.** Only the left side can be a bag, so the planner must put the dimension on the right. Netting handles a
vnode's backlog at one go, which is a pause in proportion to the largest key that has not been [spread](0043-hot-keys.md).
