# 2780: A process has a seat for each team that it serves

**Problem.** In a split, a merge or a fork, one worker is a member of two teams at once. Everything in the crate `worker` assumed one generation, one engine and one connection to the leader.

**Options.** We built only the second.

| | What it changes |
| --- | --- |
| Name the team in every message, and share connections | Orders, reports, envelopes, questions and knocks. A closed connection, which is how a lost frame is noticed, would end the generations of all teams. |
| A whole `worker::run` for each team, with connections of its own behind one listener | A path after the TLS handshake. To every other node, a seat is a worker like any other. |

**Memory.** Equal parts would make a large team spill because a nearly empty seat had opened. Giving each seat all that the others do not hold lets their caches overshoot together. So each seat claims the size of its state, up to the whole budget, plus a sixteenth of the budget, and they divide the budget in proportion. A seat that holds nothing claims nothing.

**Disk.** Nodes could already share a cache folder, by file locks. So each seat has a cache of its own in that folder, and they share only the count of what is used. With one cache for all, one seat's waits for the disk would have been credited to another.

**What a team loads.** A new team begins on a few workers from its parent's whole checkpoint, so `Engine::load` skips other teams' state. Our first version loaded only the nodes, views and tables of the team's catalog. That was wrong: a sink keeps its backlog under other ids, and holds on to the rows of a dropped view, so a recovery would have lost both. We saw that before it was merged. Now only the graph's nodes go by a list of what is needed. Any other state is loaded unless it is known to be another team's, and each new circuit asserts that no live state would be skipped.

**Gain.** Seats gain nothing by themselves. With Courier at 20,000 events a second and epochs of 500 ms, four pools of six workers, made by hand, spent 185 µs of CPU time on an event, and one pool of four spent 107. Those are single runs on four overloaded cores, with a p99 of 4 to 6 s, and their answers were not checked against an oracle.

## Open questions
- Preloaded vnodes are loaded whole, since a joiner has no catalog. Until a new team has rewritten its chains, a joiner holds the parent's state for those vnodes too.
- A closed seat interrupts its engine. One that is stuck beyond interruption keeps its thread and memory until the process ends, which will matter for forks.
- Only the budget for state is divided. Each seat has the whole allowance for recent changes, for a stage and for the exchange.
- Each seat reports its own pace, so two busy seats may make a process seem slow.
