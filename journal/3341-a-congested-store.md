# 3341: A congested store

## The problem

In the run of [3340](3340-vnodes-move-in-bundles.md), five healthy members were given up for a wait of 1.0 to 1.2 s, and three more for 3 to 13 s. Each time their teams had more to load, dropped what they had in flight, and began again. Teams stood still for 25 to 40 s.

Three of the five were in teams that were loading. The other two were in sound teams, while about 140 workers of closed twins were free to join others. Each team judged its members by themselves, so the first to wait seemed to be alone in it.
One team's 41 s without progress were two such loads in a row. A new leader gave up another member 0.2 s after it took over, which ended the first.

## The decision

- **The leader counts the machines that the store keeps waiting, across all teams and with the joiners.** With more than two in 10 s, the store is congested, and a member may wait 15 s. Machines are counted because the workers of one lose the store together.
- **While a team loads, only a wait of 3 s puts a member out.** Input that a loading member reads ahead does not count as a wait. A worker that loses the store in a calm cluster is still put out after 1 s.
- **A new generation takes over the loader's reads**, also those of a preload, where the checkpoint, the chain and what the engine holds are the same. In the test it reads only the index again.
- **With eight or more requests in flight, hedges are rationed**: 16 at once, then four a second and one for every ten successes. Of 64 requests that each take 2 s, at most 24 are sent again. By the old rule each was sent three times. No hedging at all would make one dead connection cost a load 20 s.
- **A preload begins with four requests in flight for each group, not 16 to 64.** It gets one more with each prompt answer and one fewer with each late one, down to two. An answer is late if it takes 60 ms more than twice the quickest of the last 20 s. A fixed small number would slow the relief of a slow worker when the store is idle.

Each rule has a unit test, but for that about input which is read ahead. None was timed on a real bucket.

## Open questions

- A crash within a move's pause drops the new owners' preloads that are still one checkpoint behind, since `Holdings::start` takes any owned vnode to have run on. That may be part of why one team loaded for 23 s.
- A new leader knows of no congestion before it, and has only the first heartbeats to go by.
- In that run, 95 nodes logged a request that had no answer in 20 s, and one such read held a team up for that long. A request has at most three attempts at once, and none is abandoned sooner.
