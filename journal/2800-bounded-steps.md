# 2800: A large epoch runs in bounded steps

## The problem

An epoch could not be divided, so one batch or one edit could need any amount of memory. A swap file in the allocator hid that, until the disk was slow or full. A crash or a move began such an epoch again.

## The design

- **Input divides by its slices** into parts, as a pure function of the log (`coordinator/src/steer/parts.rs`). Each part runs in as many rounds as it needs. The undo journal is keyed by `Step { epoch, read, round }`.
- **Fuel is on `Emit`**, so `Operator::receive` has kept its signature. An operator that runs out defers a record to itself, which is its cursor. Deferred records are state of a scratch node that lives as long as the epoch (`dataflow/src/unfinished`), so they are saved, moved and flushed like any other.
- **The shallowest stage with work left goes first.** Deeper operators queue their input until it has finished. "I have more" is a record to the shared vnode, so an epoch of one step sends nothing new.
- **Members vote between steps** on whether to pause for a checkpoint. That checkpoint is kept beside the last whole one, to which a stop rewinds.
- **Reads see the last whole epoch.** The scratch node has each step's changes to tables and views. Reads subtract them, and the last step nets them into the history.

We rejected running each step's output through all deeper operators at once. A join's partial output is no valid change: with hot keys it gives negative counts and duplicate keys.
Joins and unbounded windows wait for all parts of the input, since their cost would otherwise be quadratic in the number of parts.

## What was measured

These are single runs of `audit/cases` on a busy machine, with the first version of steps and `FRESHET_NO_SWAP=1`.

| Case | Peak, MiB | `--memory` plus 200 |
| --- | --- | --- |
| `batch_passes_memory` | 226 | 232 |
| `full_swap_passes_memory` | 228 | 232 |
| `edit_passes_memory` | 161 | 232 |
| `replay_passes_memory`, a star join | 323 | 328 |
| A joined batch, and a self-joined one | 140, 163 | 248 |
| A large partition, before ranks had a cursor | **248** | 232 |
| A runaway over 32 threads | **1,719** | 456 |

## The swap file stays, for now

We had guessed that steps would make it needless, and deleted it, which took away 2,000 lines. Three tests of the memory promise then failed, so the deletion was not merged.

- Fuel is checked between batches, and one batch of 4,096 rows of 100 to 400 KB is far beyond any step. Batches must be bounded in bytes where they are made.
- A runaway on many threads passes the budget before any one thread has enough evidence.
- Merging sorted runs with keys of 100 KB took the process to about 340 MiB.

## What went wrong

- A pause for every few kilobytes made two seeds of the simulator miss their deadlines. There is now none for less than 4 MiB.
- Blame assumed that an operator sees an epoch's records in one call. In steps, the trial of an exploding join never saw that it was square, and never ended. A trial for proof now starts from a whole epoch, and has unlimited fuel.
- CPU time outside a batch added up over the steps without credit, and stopped an ordinary view. Each step's rows now cover all of its time.

## Open

- The star join, and window functions over a whole partition, have no cursor.
- Checkpoints and runs from within an epoch are deleted only after its end, so a full store holds it up.
- A pause is synchronous: nothing is computed while it lasts.
- The cost of an epoch of one step has not been compared with what it was.
