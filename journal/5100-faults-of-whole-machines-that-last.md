# 5100: Faults of whole machines that last

**How it showed.** A stress run gave one machine of six a fault and never healed it. Earlier runs healed every cut within ten seconds, and the simulator had one worker on each machine. Five cases hung for good, and `problems` was empty in all of them.

**The kind.** The dealer keeps a team on few machines, and each replica compared only its own members. If all of them had the fault, none stood out.

| Test | Who judged alone | Now |
| --- | --- | --- |
| `machine_without_store_stops_cluster`, `machine_without_store_stops_sinks`, `new_workers_do_not_replace_storeless_ones` | If all members waited, the store was at fault. | `steer/fitness.rs` judges all workers of the cluster against each other and the leader. The dealer and the recovery treat an unfit worker as a dead one. |
| `a_machine_whose_writes_are_refused_stays_out` | A worker that was put out asked nothing of the store, seemed cured, and came back when its ban ended. | A process that has waited for a second probes the store with one small read and write until they are served. The verdict lasts as long as the probe. |
| `a_team_whose_machine_damages_what_it_reads_gets_other_workers` | Only a lone complainer among several members was suspected. | The complainers of one machine are, once. |
| `a_whole_team_whose_disks_are_far_slower_than_its_pools_is_relieved` | The usual round trip and the usual latency of the disk were the team's own medians. | Each is at most 2.6 times the pool's median. |
| `gateway_finds_no_way_to_team` | A detour led only through the same replica. | It leads through any member that the gateway has just heard. |
| `cut_off_leader_keeps_pool_waiting` | The leader counted only the default pool. | It yields for any pool with views, once a standby has reached one of that pool's silent workers. |

A planner needs only `Known::is_unfit` and `Fitness::defect_of`. No verdict depends on the dealer.

**What lost.**

- *Counting other teams' members as served.* That was the first idea, and needs no new message. But a team without input asks nothing of the store, so it proves nothing, and the verdict would still end with the ban. A probe is evidence in both directions.
- *One judge of waits for the whole cluster.* Four waiting workers of 24 are few, so a team that loads its state from a crowded store would be put out after 3 s, where today it has 15. The quick comparison therefore stays within a team, whose members do the same work.
- *A segment as the probe.* A full directory refuses segments and still takes the log, so every worker that had tried would have been unfit. A probe through the usual retries would also have hidden the refusal of a checkpoint, since any success clears that.
- *Yielding for every silent pool.* A pool that is only paused or dead would then cost all other pools a change of leader. A standby's knock tells the two apart.
- *Counting all pools in `Reach`.* A successor that reached a large side pool and not the default one would have kept the lead for five minutes.
- *Failing `/readyz` for any team that a gateway can't reach.* One firewalled pool would take all gateways out of the load balancer. It fails only while another gateway says that it has that team.

**A query that meets a move** (`join_fails_large_select`). A streamed `SELECT` failed with 57P03 after its first rows when the generation changed. It now goes on as a relayed snapshot does: it reads the rest at a later epoch, and takes the changes since its own back. The workers may have filtered and narrowed its first pages, so their vnodes can't be told from their rows. They follow from where each member left off. The second read is of whole rows, which the gateway filters, and the digest of the two must agree.

**Limits.** That needs the changes since the query's epoch, which workers keep for a minute. Watching the view from the start would lift the limit, at the cost of a feed for every large query. A machine whose large requests hang while its small ones pass is still judged only within its team. So is a whole team that computes slowly, which is for the planner's weights.
