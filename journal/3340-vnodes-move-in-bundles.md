# 3340: Vnodes move in bundles

## The problem

Courier ran on 300 workers at 400,000 events a second. When a machine with six workers was lost from a team of 33, the successors needed 6 to 17 s to load about 300 MB of each. The store served 7,000 to 10,000 requests and 1.5 GB a second, and fetched a chunk of 1 MiB for any range.

A taker makes at least one request for each of a giver's objects, of which there are about a hundred. Rendezvous hashing pairs nearly every giver with every taker. Owners wrote each successor's vnodes side by side, but for the loss of that owner alone. With four or five vnodes for each successor, the quotas made that guess mostly wrong when six were lost.

## The decision

Among more than eight workers, the straws now only decide how many vnodes each worker gives or takes.

- The pairs of a giver and a taker are put in the order of a hash of their names, and each moves as many vnodes as it can. That makes fewer pairs than there are givers and takers. Pairing by rank would too, but one crash would then shift every bundle of a move that was half loaded. With the hash, over three quarters stay in a test.
- A bundle is a stretch of one fixed order, in which every owner also writes and every taker reads. So it is one range of each object, whoever else is lost and however often its vnodes have changed hands.
- That order strides through the vnodes' numbers by the golden ratio. A backfill goes through ranges of numbers, and bundles of neighbouring numbers would leave each of its steps to a few workers.

Smaller teams keep the straws and the arrangement by successor. They have few pairs, and when half of one is lost, most of its mirrors are still on the right workers. A large team with state on disk gives that up: its mirrors are right for the loss of one worker, and seldom for several at once. That cost was not measured.

## Measurements

`checkpoint/tests_of_requests.rs` writes one checkpoint with 24 KB for each vnode to a store in memory, and has the new owners read their links. A real load reads about a hundred such checkpoints. "Before" has the arrangement by successor.

| Change | Needed, MB | Before: requests (MB) | Before, bridging gaps of 512 KiB | Bundles |
| --- | ---: | ---: | ---: | ---: |
| 6 of 33 are lost | 17.9 | 350 (40.7) | 292 (58.6) | 32 (21.3) |
| one joins 33 | 2.9 | 93 (12.0) | 73 (18.9) | 33 (4.8) |
| 52 join 53 | 48.7 | 1,884 (120.1) | 1,673 (187.2) | 91 (58.4) |

**We had expected wider gaps to help, and they trade a sixth of the requests for half as many bytes again.** Beside bundles they changed nothing, so they were taken out. They are in the commit "store: ration the hedges of a crowd of requests, and let preloads yield to other reads".

Merging young links in tiers was not built. Each tier writes every change once more, and the writes are already near what the store takes.

## Open questions

- No time was measured on a real bucket.
- The loss of one worker still has every survivor read each of its objects, or about 3,200 requests in a team of 33. Only shorter chains or fewer successors would lower that.
- A worker that rejoins a large team no longer gets the vnodes that it had, so the sorted runs on its disk are of less use.
