# 0033: Recent changes and failures are state like any other

**Problem.** Any gateway must be able to resume any subscription from the last minute, and a failed view must stay
failed from the same epoch, whichever workers have died since.

## Recent changes
The plain way is a journaled table keyed by epoch and row, which would be saved, moved and undone for free. But a minute
of Tidewater is 2.4M changes, each would be written to a hash table and to its journal, and the question that matters
("what changed in this epoch?") would visit every vnode of every view. We did not build that.

Instead each view has a log by epoch, in which every change names its vnode. It is cut up by vnode only for a
checkpoint. The price is a second, small implementation of save, load and undo. The hard part is honesty: a worker that
inherits a vnode must not take the part of the past that it was given for the whole. So a whole section carries the
*floors* below which its writer had forgotten, and a worker answers `TooOld` below the highest that it has met.

## Failures
Errors are rows with signed counts. They are netted by node and output, sent to one vnode, and there traced to the views
downstream. Tracing at the sender would multiply each by the number of views. The cost of one vnode is that a failed
view with a different message in every row keeps sending them all to one worker, until it is dropped.

Running out of memory, emitting without bound and panicking are not deterministic enough to be rows. The engine names
the views behind the operator, and the log stops them.

## How it is tested
`dataflow::local` is a cluster in one thread that uses every freedom a worker has: levels of several epochs interleave,
checkpoints lag, vnodes move by way of guests, and members crash in the middle of an epoch. Random histories of writes,
DDL and faults run on it, and every view's rows and every epoch's changes are compared with its query run from scratch.
That query uses the same operators, so this checks the dataflow and not SQL; the fuzzer compares those with PostgreSQL.

Three bugs gave wrong answers. All were about *which nodes have state*, and none about undoing it, which is where we had
expected them.

| what happened | found by | fix |
| --- | --- | --- |
| A restart went back to before a view existed. Its nodes were marked as dropped, came alive again, and were freed at the next checkpoint. | seed 2 | `f9eb14b` |
| A worker was given up with such a mark, came back later, loaded the node, and freed it before its first epoch. | reading; then seed 68, once stale engines could return | `25e7136` |
| A view was planned onto a node whose only reader was about to be stopped, and got it empty. | reading; then a test | `316f886` |

1,500 seeds had passed with the last two in place. The harness was too kind: it never brought an old engine back, and it
let the planner know of every stop in time.
