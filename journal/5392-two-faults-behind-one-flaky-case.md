# 5392: Two faults behind one flaky case

`smaller_pool_cannot_build_sinks_view` failed now and then ([5192](5192-old-against-new-on-24-cores.md)). With 16 to 24 runs at a time it failed in 10 of 40, so it could be studied.

## A sink lost alerts
**What happened.** A view is in two pools, and the sink's pool is too small for its backfill. [5080](5080-a-fork-replays-what-a-sink-is-owed.md) has no other pool end a backfill before the sink's pool has. A trace of each step showed that rule lapse for exactly one epoch whenever the catalog changed.
The sealer judged by the ledger's rules, which are those of the epoch before. They don't know a fork that this epoch adopts, or a view that it creates. So when the sink's pool handed the backfill on to a fork, the other pool's ended, and showed alerts that the sink's pool could only net.
The sink named those epochs and waited, so the loss was not silent. The fault is as old as that rule.

**Fix.** A step is judged by the rules of its own epoch. `no_pool_ends_a_build_before_that_of_a_sink_even_in_the_catalogs_first_epoch` shows it without any race. The case then lost no alert in 49 runs.

**Wrong guess.** Most failed runs ended with a sink that was still waiting, so we first took the case for impatient. After 40 s more, the alerts were still missing.

## A query hung
Three further runs ended earlier, in a `SELECT` that got no answer for a minute. A query asks all teams that had the view when it was bound, and takes the first whole answer. One team said that the view had left it for a fork, and the query went on waiting for the other, which had no workers.

| Option | Verdict |
| --- | --- |
| Give the others two seconds, as after an answer that is too old. | A team that is merely slow would never get to answer while another has yet to build the view. |
| Bind the statement again if any former or present team is behind. | It was built, and mends only statements. |
| **Stop waiting once no team that has yet to answer has workers and has come as far as the epoch.** | It is in the uplink, through which every reader goes. |

`read_of_forked_view_awaits_dead_pool` hangs each time without it. Subscribers were not affected, since they follow the catalog.

## A flood of producer names
`producer_names_fill_coordinator` peaked at 180 to 201 MiB, where 200 are allowed. Its steady size is 109. The collector, the compaction and the merger each copied the ledger, at 17 MiB a copy, and a snapshot takes 56 more while it is encoded and compressed. The peak is when they coincide.

| Change, each by itself | Peaks, MiB |
| --- | --- |
| None | 180, 187, 195, 196 |
| A persistent map for the hashes | 171, 183, 199 |
| Both tables behind an `Arc`, copied on a write | 198, 203, 205, 205 |
| **A value is encoded into a buffer of its exact size** | 177, 179, 179, 200 |
| **With that, the collector's copy has no producers** | 174, 177, 177, 181, 183 |

The peak comes just as the last names arrive, when sharing saves nothing.
