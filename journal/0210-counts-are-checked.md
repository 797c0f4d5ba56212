# 0210: Counts are checked

This supersedes [0008](0008-counts-have-64-bits.md).

**Problem.** Two bounds stood in for checked arithmetic: a balance of large counts in each vnode of a join, and a limit of a billion
copies in a series or a union. Fourteen full outer joins of a view with itself double its rows without pairing any, so they passed
both. A thousand input rows then gave a negative `count(*)`, and no error.

| option | outcome |
| --- | --- |
| A third bound, for outer joins | Not built. Each new operator would need its own, and the bounds already refused results that fit. |
| The compiler's overflow checks in the engine's crates | Not built. They also check every index computation, and they would panic in a checkpoint, where no view can be blamed. |
| A total for each edge of the graph, added up over all workers | Not built. It is a proof, but costs a record for each edge, worker and epoch. |
| **Check each product, and each sum that is stored** | Chosen. There are about a dozen such places. |

The sums of `count`, `sum` and `avg` were exact already, with as many bits as they need. An aggregate that keeps its values checks only
that the group's number of rows fits 64 bits, since every count inside the group is smaller.

An overflow unwinds to the dataflow, which stops the operator's views with `numeric_value_out_of_range`. They are stopped, and not merely
in error, because the operator's state is wrong from then on.

**Price.** The left side of a join is written without being read, so there only a change of over 65,536 copies is checked, against 2⁶².
An undetected overflow would take 2⁴⁶ further changes of that one row. A view can also be stopped for a sum that overflows on its way and
would have fitted in the end. The checks were not timed.
