# 0220: There is always a way past an epoch

**Problem.** An epoch is in the log before anybody computes it, so every recovery meets it again. One acknowledged row could
therefore stop a cluster for good. A 400 kB dimension row joined to 10,000 facts killed 49 workers a minute, and a batch of eight
million rows killed 70. A join with an inequality held all views up for 58 s. A `DROP` did not help, because it was in a later epoch.

The remedy existed already: a generation can leave views out. What was missing was a way to name the view.

## How is the culprit found?

| option | outcome |
| --- | --- |
| Bisect: replay with half of the views until the epoch passes | Not built. 1,200 views take eleven replays, each of which may have to wait for a death. |
| A thread that samples the process's resident memory | Planned first, and dropped. It can't tell which lane allocated, and it comes too late for one large allocation. |
| Leave a note on local disk before each operator, and read it after a death | Not built. A machine's disk may be gone with it. |
| **Each lane supervises itself, and tells the coordinator its suspect in advance** | Chosen. |

A lane always shows which vertex it is in, and for which outputs. The allocator counts each thread's bytes, and the worker's 10 ms
tick reads each lane's CPU clock. Both are charged at the next interruption point, where the lane can also give up.

A process that gets SIGKILL has no last words. So a worker reports a suspect as soon as one has taken 32 MiB or 200 ms, and the
coordinator counts the deaths under each suspect. A lane that comes to no interruption point, or that aborts, is reported by the
worker's other thread. The process then replaces itself, since that is the only way to be rid of a thread.

## What about the views that share the operator?

| option | outcome |
| --- | --- |
| Stop them all | It was so before. A view of ten rows was stopped with the one that made ten billion pairs. |
| Plan the innocent again, without the culprit | Not built. They would be rebuilt from what is retained, and so lose acknowledged rows. |
| **Keep the operator and its state, and take the culprit's work out** | Chosen. |

A fused operator blanks the stopped output's expressions. A shared join gets a filter before each input, which passes what the
remaining views want. Samples of the exploding output say which views want it.

## What if no view is to blame?

A keyed table's own batch may not fit. The table is then stopped at the last checkpoint, and the log holds its later batches.
`RESUME` feeds them in pieces over many epochs. That is sound because nobody may read the table meanwhile.

## Results

These are the seconds for which an unrelated view stood still, on a development machine that was busy with other work.
The second column is from a run with a load average of 55 on the same machine.

| case | seconds | under heavy load |
| --- | --- | --- |
| the wide dimension row | 2.9 | 5.9 |
| eight million rows in a batch, which is now applied | 2.3 | 5.9 |
| the join with an inequality | 3.4 | 5.4 |
| a delete of 2,048 very large rows, which used to panic | 5.0 | 10.6 |

No worker died in any of them.

## Wrong guesses

- "An operator works for the output that it last named." A `FILTER` clause first checked *all* views' text expressions for overflow,
  under its own name, so a harmless sum was stopped for its neighbour's slow filter. Shared work that is done lazily is charged to
  whoever comes first, so each output must touch only its own terms.
- "A delete frees space." With state on disk, a delete only left a tombstone in memory. Memory was not short, so nothing was flushed,
  and the disk stayed full for ever. A vnode is now flushed once half of its runs is hidden.
- "Every long loop evaluates an expression or emits." A running `string_agg` in a window did neither. The count of deaths found it,
  but only after six workers had been killed. With an interruption point it is stopped in a second, and none dies.
- The supervisor's check could itself come to an interruption point, and panicked on its own `RefCell`.

**Price.** The other views wait for the CPU limit before the culprit is stopped. Letting it fall behind alone would be better, but
that needs a pool of its own, with a copy of its inputs' state.
