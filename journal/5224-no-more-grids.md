# 5224: The grid routes are gone

## The problem
There were five routes, and a controller that moved a team from hubs to a grid once a hub carried 200 MB a second. Each change began a generation. No run had shown a grid to be better.

## The measurements
[0013](0013-hubs.md) ran the routes on 300 workers, where hubs had the best median, tail and cost. In [0321](0321-what-a-stage-waits-for.md) a change to the grid under load left the exchange as slow as before.

A grid was meant for floods, so we tried those too: Tidewater's `core` mix at full speed on a quiet machine of 32 cores, with commit 8af3d21d. Each figure is one run of 24M events, which took under 3 s.
The workers were being dealt to teams meanwhile, so this is weak evidence.

| Workers | `grid2`: M events a second, and µs each | `hubs` |
| --- | --- | --- |
| 72 | 8.3, 3.57 | 8.5, 3.09 |
| 48 | 9.9, 2.72 | 9.0, 2.69 |

## The decision
Only `direct` and `hubs` remain, and the route follows from the members alone. That removes `grid.rs`, `steer/traffic.rs`, a figure in each heartbeat and two fields of the ledger, which the import drops.
Beyond 64 machines, where the hubs had formed a grid, a hub now serves about the square root of the team.

## The price
A team of over 64 members has no shortcuts, so all its bytes pass through its hubs. We have still not seen a hub saturate, and have not run a team of over 64 machines. If one does saturate, raise the limit on shortcuts first.
