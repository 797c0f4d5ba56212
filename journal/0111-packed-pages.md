# 0111: A heap's pages are packed by their sender

**Problem.** A minimum over a join keeps every value ([0053](0053-aggregates.md)), and a top-N over a keyed table every
row. On the BI mix that was nearly half of all checkpoint bytes. A timestamp took ten bytes, after being numbered, netted and
selected to no purpose, since hardly any repeats.

**Options.**
1. Keep only the best few, and ask the join again when they run out. That takes a round trip within an epoch, and one
   carrier's change can empty every head at once. Not built.
2. Keep all values, more cheaply.

**Decision.** The second (`0d8c5ee`, `dbf41ff`).
- If a sample of a chunk's values hardly repeats, they are only sorted by group. A page has its least value and then the
  last few bytes of each of the others: three for the timestamps of a minute.
- If groups and values are few, they are counted in a table.
- A top-N without partitions is sent pages too. Its one receiver opens only those that reach into its head.
- Netting a heap journals its pages twice more, so it is done only for a threefold gain, where it was for one and a half.

Minimums and maximums without a cutoff, over 8M events, were sent 930 MB and held 966; now 470 and 466.

**Price.** A heap that is updated may be two thirds waste, or more between two checks. Values of different lengths, and
text, are not packed.
