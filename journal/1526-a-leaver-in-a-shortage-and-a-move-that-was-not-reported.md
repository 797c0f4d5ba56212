# 1526: A leaver in a shortage, and a move that was not reported

The reviews behind the first cases of hangs had also noted things for which they had no case. Two of those were still bugs.

## A leaver never exited during a shortage

**How it showed.** A large worker had died, and the two small ones lacked the memory for its state. One of them got SIGTERM, and never exited (`membership.shortage_keeps_leaver`). So it could not be replaced by a larger one of the same name.

**Cause.** A member was let go only after a handover, or if nobody else was left. During a shortage no generation begins.

**Fix.** After 15 s of a shortage, leavers are let go. The store has their state, and results stand still either way. Until then the lost worker may return, and make an orderly leave possible.

**Test.** `shortage_keeps_leaver_only_while_..` in `coordinator/src/steer/tests_of_room.rs`. **Cost.** None.

## A move was not reported if its leader died

**Cause.** A move entered `rebalances` only once its generation had caught up, and until then only the leader knew of it.

**Fix.** It is logged with its generation, and replaced when its bytes and duration are known. A later leader shows it with 0 for both.

**Test.** `a_move_is_reported_once_even_if_..` in `coordinator/src/leader/mod.rs`. **Cost.** One more small record for each generation.

## The other notes on crashes, hangs, placement and pools

| Note | Outcome |
| --- | --- |
| A new leader forgets who is slow or kept out. | It does, and nothing hangs. A worker that still stuttered got its share back, and lost it again within 3 s. Results were at most 0.2 s late under a light load. |
| Moving a stopped view out of a dead pool got no answer in 10 s. | The wait for the old pool is bounded. Five such moves each succeeded after 11.6 s. |
| With unequal `--threads`, a join moves more than one nth. | It moves that worker's share, as the interface says. The guarantees now say so too. |
| If no view holds a third of the state, a full disk refuses inserts until somebody acts. | That is backpressure, and the status names it. Stopping a view that is no larger than the others would be a guess. |
| `--failure-timeout 200ms` gives up healthy workers. | Fixed in [0781](0781-peers-keep-the-failure-timeout.md). |
| A joiner that can't be dialed is not named. | Fixed in [0684](0684-a-joiner-is-dialed-first.md). |
| Downtime counts against `max_lag`. | Fixed in [0587](0587-downtime-is-not-lag.md). |
| A full store never frees itself. | Fixed in [0634](0634-batches-leave-room-in-a-directory.md) and [1461](1461-a-full-store-is-swept.md). |
| `freshet status` exits with 0 for an unavailable cluster. | Fixed in [0633](0633-draining-the-last-worker-ends.md). |
| Coverage and the log's markers grow for ever. | Fixed in [1025](1025-coverage-outlived-its-views.md) and [1463](1463-retired-markers-filled-a-directory.md). |
| A new gateway can't read a pool that lags by 2,000 epochs. | Fixed in [1084](1084-gateways-know-the-epochs-of-lagging-pools.md). |
| A cache held 67 MiB where 64 were allowed, and once 70 for 48. A busy worker was once marked `down` in an epoch of 1.1 GB. | Not tried again. |
