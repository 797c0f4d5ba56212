# 2581: The four types that the kernel, teams, steps and delivery share

## The problem

Four redesigns are to be built side by side: a columnar kernel with cheaper general operators, teams with twins and forks, bounded steps with small checkpoints, and one slow path for delivery.
Each needs a word from the others. Last time features broke where they met, so the meeting points are fixed first, as types with tests. **Nothing runs on them yet, and none has been timed.**

| Type | Where | Who makes it | Who uses it |
| --- | --- | --- | --- |
| `Step`, `Fuel`, `Remaining` | `protocol/src/step.rs` | the worker's pipeline and the exchange | `state`, every operator, checkpoints |
| `Team`, `Replica`, `Teams` | `protocol/src/team.rs` | the coordinator's ledger | the planner, workers, delivery |
| `Cursor`, `Page` | `protocol/src/cursor.rs` | the engine's answers | delivery, large queries, sinks |
| `RowStore` | `rowstore` | its own crate, later behind `state` | the kernel, delta joins, operators that share a key |

## The step

A step is an epoch and an index. `Step::end_of(epoch)` sorts after all of an epoch's steps, so a reader names an epoch's state without knowing how many steps it took. The journal of `state` can then go by `Step` where it goes by `Epoch` today, with no other change.

- *Rejected: making each step an epoch of its own in the log.* The coordinator can divide input, but it can't know that one edit will meet a million rows.
- *Rejected: steps that only flush locally, and are never checkpointed.* That is simpler, since no cursor has to move. But every move would begin a large epoch again, which is the known issue `slow_workers_restart_large_epoch`.

So an operator's cursor is state like any other, under a vnode. The input's division depends only on the log, and `Work` must carry its `Fuel`.
A stage may already run for a later epoch before a deeper stage of an earlier one. That must wait for the earlier epoch's `Remaining`, or else one epoch's rows would reach an operator between two steps of another. How to keep the pipeline for epochs of one step is open.
One way is to let the epochs in flight join the unfinished one, and publish only the last.

`engine::Step`, which says what follows a stage, is now `engine::Next`.

## The team

A pool is only a set of workers, and a team is what a pool is today: members, a checkpoint, progress and a feed. The maps by pool name in `Ledger`, `Plans`, `Sealed` and `delivery` become maps by `TeamId` where they hold a plan, and by `Replica` where they hold members or progress. `Plans` already treats the default pool like any other.

- *Rejected: twins as two teams.* They would have two plans, which could differ, and then neither could load the other's checkpoint. With one plan, only one twin need save.
- *Rejected: a fork as a kind of its own.* It is a split with another reason, and differs only in being allowed to lag.

Teams form a tree under each pool's first team, and a merge goes to the parent. The parent's plan has the nodes that the two had in common.
`Teams` does not yet say which team gets a new view, or which one serves a keyed table.

## The cursor

Today a page of changes has a position that only one worker in one generation understands, so a crash cuts a large delta. A cursor now lists the unread vnodes, with the last key of any that is begun. It takes about 640 bytes.

- *Rejected: one position for the whole read, as a vnode and a key.* It is smaller, but all members read from it at once, and whatever lies beyond the slowest one's end must be held or read again.

The test loses, repeats and reorders pages while the members change. The price is that a vnode which is larger than a page must be read in the order of its keys. Sorted runs are in the order of their hashes, so the order that `Cursor` asks for should be that one, with the key breaking ties, if sorting proves too costly.
The ring's small deltas, which are encoded once for all subscribers, do not go through cursors.

## The store of rows

It is a log of typed changes with a chain for each key, as the kernel's prototype keeps its facts. Removals are appended too, as in differential dataflow's arrangements. That one choice gives undo by truncation, checkpoints that only append, and reads before and after a step.

- *Rejected: a mark on each removed row.* Chains would be shorter, but undo would need a journal, and a checkpoint would have to name old rows, whose numbers change in a move.
- *Rejected: a store for each vnode.* Moves would be free, but 4,096 small logs defeat chunks. With 64 vnodes in place of 4,096, the general operators were 8 to 9% cheaper and had 11 to 13% less state.

The interface is meant to last, and the inside is not. It keeps Arrow's arrays as they came, and lacks four things:

1. Packed rows of fixed width, which take 21 bytes a fact in the prototype. `read` also visits every chunk today.
2. Netting of old chunks, without which a row that is often updated has an ever longer chain. It renumbers rows, as `retain` does.
3. Spilling, and loading on demand.
4. A cursor into a long chain that survives a move. A vnode's rows keep their order, so a vnode and a count of its rows would do.
