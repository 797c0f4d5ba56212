# 0235: Resuming a live query across an error of its view

**Problem.** A live query is loaded at an old epoch by reading its rows at a new one, and taking back the changes in between. Workers gave
no rows of a view that was in error at the new one. So a subscriber who came back from before the error got a snapshot where a delta is
promised, and the audit's `moving_errors` often failed.

| option | outcome |
| --- | --- |
| Weaken the promise for live queries | It was what the documents said. But a client that shows a view and a live query gets snapshots of both, however large the view is. |
| Send the error at once, and work out the rows when the view heals | Not built. She may nap through the healing and come back in the next error, and then her delta needs rows that nobody can read. |
| Keep every epoch of the last minute readable on the workers | Not built. It is a minute of undo records for all state. |
| **Workers give the rows that do not fail, if they are asked to** | Chosen. |

A view in error is still computed, without the rows that fail, and its changes are those of the remaining rows. So the same subtraction
works. Questions for rows now say what to do about an error. Only the loading of a live query asks for the remaining rows, and only after it
has been refused and has seen that the epoch that it wants had no error. Those rows are never shown.

The audit and its judge are unchanged.

## Two pools
A gateway takes each epoch from whichever pool has it first, so the subtraction also needs all pools to keep the same remaining rows. A test compares the
changes of 20 failing queries, planned alone and beside 25 other views, and finds no difference. That is no proof, so a gateway compares the pools' changes during an error too.
Once they differ, it takes no reader of that view across an error. It does not compare recalled or paged changes.
