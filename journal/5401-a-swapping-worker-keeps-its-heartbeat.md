# 5401: A swapping worker keeps its heartbeat

## The problem
Workers whose state filled their memory swapped until each was given up in turn ([5390](5390-unpacking-goes-by-the-unpacked-size.md)), and small workers of several threads passed `--memory` ([5370](5370-shared-threads-under-faults.md)).
The case `teams_make_full_workers_swap` splits six workers of four threads and 128 MiB into teams, fills them, and takes two away. On `d3e48a0e` an earlier form of it had members given up 823 times in ten minutes, and never recovered.

## A wrong guess
We took the cause to be budgets that each seat had for itself. There were four: the loader's read-ahead of 48 MiB, the journals' 12 MiB, four flushes at once, and a fifth of the memory for recent changes. The seats now divide them. **That did not mend it.**

## The cause
We sampled the page faults of the thread that sends heartbeats. Beside buffers, it faulted on its own queues, its tasks and its TLS streams. While the heap is full, every allocation of 512 bytes or more goes to the swap file's arena, which evicts blocks whether or not they are in use. Each miss of this thread then reads and verifies 512 KiB, and the loop was silent for over a second. Whoever was given up left more to the others.
This thread's allocations of up to 16 KiB now always come from the heap.

| On a busy machine; each figure is one run | Divided budgets alone | With queues on the heap |
| --- | --- | --- |
| The case: members given up | 149, and results stood still | 0; 0 in a larger form that swapped 501 MiB |
| `statement_between_steps_changes_answer` with five threads, s | over 240, with 24 members given up | 28, 23 |

## Threads and memory
Each thread keeps a heap whose free pages can't be swapped, and a fork has as many again. The promise check's `stopped_table` gives its workers 48 MiB, so they may take 248.

| Threads started | 10, on `d3e48a0e` | 10 | 4 | 2 | 1 |
| --- | --- | --- | --- | --- | --- |
| Highest peak, MiB | 294 | 359 | 265 | within, in two runs | within |

The run of 359 also stopped a view for lack of memory, which the check does not allow. We did not find out why it was worse than the old build's.
So a worker now starts one thread and one more for each 32 MiB, in place of four and one for each 8 MiB. Such a worker runs on one thread at a time anyway while it swaps. That scenario is not in the suite: run it with `FRESHET_THREADS=12`.

## What remains
- Four workers of 330 MiB that forked a view off swapped, but none was given up, on either build. So that trigger of 5390 has no test that fails without this change.
- A fork still loads its state before its parent has made room, and a stage's room and its turn at the swap file are still reckoned for each seat.
