# 0211: A view in error heals

**Problem.** One `'n/a'` in a cast, or a sum that passed through zero, ended a view for good, and with it every subscription that named
the view. Errors were already rows with signed counts, but they were added up only within one epoch.

## Whose sum is it?

| option | outcome |
| --- | --- |
| One sum for each view | Not built. A replan changes where, and how often, a row's error is raised, so a later retraction need not cancel it. |
| One sum for each vertex that raises errors | Not built. Filters and projections are fused into new vertices in every catalog version. |
| **One sum for each lasting node, with the errors of the fused vertices before it** | Chosen. |

A node's errors are then a part of its state. They are built with it, shared with it and dropped with it, and the planner's rule that
equal contents mean equal state covers them. Which views are in error is worked out in one pass over the graph, and only in an epoch in
which some node's error changed.

## Which value does the message show?

The value must be one that fails *now*, or the user looks for a row that she has just deleted. And millions of rows may fail, each
with a value of its own.

| option | outcome |
| --- | --- |
| A count for each distinct message | Not built. It grows with the bad rows, all in one vnode. |
| The first few values, and one count for the rest | Not built. It has nothing to show once those are deleted, and depends on the order of rows, so a replay could give another message. |
| **An L0 sampler** | Chosen. It is a linear sketch, so it takes retractions, adds up over workers and does not depend on order. |

With a million distinct values it has 220 cells and takes 18,569 bytes. Its worst case is two values that share all their cells:
that happened to 6 of 20,000 pairs, and the message then has no value.

Only the count decides whether a view is in error. The sampler could go wrong without making an answer wrong.

## How is the expression named?

Expressions have no names, and must not get any, since equal ones are shared. So a failure points to the call that raised it, and the
dataflow spells that call by following its columns back through the graph. The text is the planner's and not the user's: `a || b` shows
as `textcat(a, b)`. Nothing is printed for a failure that a `CASE` or a filter guards.

## Wrong guesses

- The first version read the timeline of errors on every worker that held its vnode. A worker that had preloaded an older copy went on
  reporting an error that had healed. The test found that in its seventh seed.
- The sampler dropped trailing zeros from its sums, and so could not give back a value that ended in zero bytes.
- Errors in the last level were thrown away, since no view read that level. A join that is being built for a replan has no reader yet
  and can be in it, so the circuit now always ends one level deeper.

**Price.** A view in error costs as much as a healthy one, for as long as it exists. Before, it was stopped after a minute.
