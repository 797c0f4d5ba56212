# 0234: One epoch that is larger than a gateway

**Problem.** A worker answered a question for changes with all of them. One epoch that changed a watched view by 480 MB took a gateway
with `--memory 256MiB` to 2,275 MiB: the messages, their decoded copies, the joined changes, the delta and its JSON.

| option | outcome |
| --- | --- |
| Page every answer, in the feed | Not built. All views would wait for the largest, and the gateway would learn the size only by holding it. |
| Stream the pages through to the subscribers | Not built. A message has whole epochs, so a fault halfway would cut it off, and the slowest reader would set the pace of the workers. |
| Skip the epoch in the ring, and let subscribers recall it | Not built. A ring has no gaps, so each further large epoch would discard what the recall was about to join on to. |
| Keep the changes on the gateway's disk | Not built. A gateway has no disk, and a delta of 480 MB is of less use to a screen than a snapshot. |
| **Workers leave out their largest views, and each of those catches up by itself** | Chosen. |

A question for changes names a size, which is the worker's share of an eighth of the gateway's budget for delivery, or of what is free. For a view that is
left out, the gateway asks for the size of each epoch, claims the memory, and then reads pages straight into one buffer for each epoch.
Its subscribers wait at the last whole epoch, as they do for a pool that is behind, so no new state was needed in a subscription. Recalls
use the same pages.

An epoch is skipped if its changes and their delta would not fit, or if no room comes free in 3 s. Its subscribers then get a snapshot. A live
query's is small. If a view's does not fit either, the stream ends with `out_of_memory`.

Three more things had grown with an epoch's size, and now hold claims: the rows that each live query selects from it, the delta for each
set of filter columns, and the changes between a base and its snapshot.

With `--memory 256MiB`, an epoch of 28 MB now came as one delta, and one of 480 MB ended the view's stream. The gateway peaked at 207 MiB.

## Wrong guesses
- Claims alone were thought to be enough. But 15 filters and 40 live queries that each wanted all of a 28 MB epoch took the gateway to 1,018 MiB.
  Queries copied their rows before they claimed them, and a snapshot's index lost its claim while it was still read. Mending those gave 464 MiB, and
  having the allocator return free pages promptly, as a worker's does, gave 328 MiB.
- Readers who were behind waited for ever for a delta that had been sent long ago, because their waiting kept it from being forgotten. A finished delta
  now goes when memory is short, and nobody waits for room for more than 10 s.
- A refused snapshot was remembered for 10 s. So a subscriber was still refused after a large delete had made the view small.
- A page of a view's rows was cut by the size of the *present* rows. Just after a large delete, the epoch before it came in one page.

**Price.** A view that is left out takes two more round trips, and its changes are not compared between its pools. A subscriber of a view
that changes by too much in *every* epoch at first never got her snapshot, because each base was overtaken while it was read. She now gets the snapshot of the base's own epoch.
