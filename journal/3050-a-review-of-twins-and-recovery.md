# 3050: A review of twins and of recovery

This reviews [3040](3040-twins.md) and [3080](3080-what-a-checkpoint-costs.md) to [3082](3082-a-joiner-takes-a-place.md). The machine's load average was 80 to 170 on 32 cores, so no time limit of a real cluster was judged.

## What did not hold

**A `DROP` could stop a sound view that was already in use.** Twin A was held up, while twin B answered a `CREATE` that shared another view's state. That other view was then dropped. After two crashes, A left the dropped view out of its older epochs, and so had no state to hand on. It stopped the new view, and B was closed for differing.
A replay is guarded against that by the newest catalog that the team has reached, but each twin counted for itself. Now it counts for both. We considered counting it only if the other twin had stopped nothing. That is needless: a twin that got there without the dropped view has shown that nothing shares it, and serves while the other takes a little longer.

**A query that a new policy overtook got status 404 if no leader answered.** The gateway had the newer catalog, but would bind the query again only once a leader had confirmed it. This is older than twins.

## Two fault tests had been eased

**The drill of a slow worker beside one without the store** had got 6 s after it missed 5. Its reason, that each fault takes 3 s to be sure of, was wrong. A slow worker may now be relieved during a recovery, and there the move was told that nothing lagged. So it waited 0.6 s for a checkpoint from a worker that was 4 s behind. With that mended, the limit is 5 s again, on the same seeds.

**The simulator's client paused while any team was 10 s behind.** That also took load away during the faults and from pools with backpressure, and `910113 --teams`, for which it was made, failed all the same. So did the new seed `1000060020 --teams`.
The test itself is wrong there. In both, a pool without backpressure takes steps of eight rows at 5 ms a job, and in the log of the second it advances steadily at about a batch a second. No engine could catch up with a client that writes faster for ever.

| The client pauses | `910113` | `1000060020` |
| --- | --- | --- |
| never | fails | not run |
| from 10 s behind, at any time | fails | fails |
| from 10 s behind, after the faults | fails | not run |
| from 1 s behind, after the faults | passes | passes |

We took the last, and only for teams without backpressure that are no forks. The load during faults is whole again, batches go on afterwards, and the time limit is the same. But the load after the faults is lighter, so somebody else should check this too.

## What held

- **Sinks never follow twin B.** They read A alone, up to A's checkpoint, and a test now pins that the team's checkpoint is A's while B is ahead. In the scenario `sinks` with forced twins and 29 faults, Kafka and Parquet had no repeat. The webhook, which may repeat, had 63.
- **Both twins give the same rows where SQL leaves them open.** We ran 70 views over a keyed table and one with a retention. They had ties in `LIMIT`, `DISTINCT ON` and window functions, sums and variances of floats, unordered `string_agg`, errors, and equal values that print differently, such as `-0`, `1.00` and `24 hours`.
  Subscribers, resumers, new snapshots and live queries on two gateways were compared with each other at each epoch, over 600,000 times in nine runs, with no difference. No independent oracle was used for that. Eight runs killed or froze workers, whole sides and coordinators, also during DDL. One was in a named pool, and in two a view was forked off because half of the workers had a low CPU limit.
- **Ten of twelve scenarios of the promise check passed with forced twins:** `restore`, `mayhem`, `migrations`, `snapshots`, `large_snapshots`, `large_deltas`, `errors`, `sinks`, `retention` and `transactions`. `policies` found the 404. `resumed` waited in vain for spinning views to be stopped, which were only forked off.
- With twins, 60 new seeds of `--forks` passed, and 59 of 60 of `--teams`. With the new client, so did 40 more of `--teams`, 100 of `--mixed`, 30 of `--stops`, 16 of `--changes` and 9 of `--sinks`. `1000002020 --forks` passes too, in the scenario whose load now ebbs after the faults.
- Reading the changes to netting, flushes, loading and the late merge of recent changes showed no lost state. In 600 random joins and leaves, in which places changed hands, each moved only its own vnodes, within the promised share.

## The time of the tests

The simulator's runs with twins were five groups of seeds, one after another. They are five tests now, with the same seeds. The sinks' is the longest, and its slowest seed takes 57 CPU-seconds.

## Open questions

- **A leader with a bad way to the store stalls results for over 5 s in 3 of 200 seeds**, and for 6.0 s at worst. The median is 1.4 s. `1000000013 --drill` passes now, but only because timings have shifted.
  In the worst seed, two fifths of the leader's requests took 2.4 s, and the standby took over after 6.8 s. A complaint needs four slow reads among twelve, and then another entry to carry it, so the slower the store is, the later it comes. Judging by the time lost should help. We did not try it.
- No run stopped a view for lack of memory in one twin alone.
