# Relays in place of frequent checkpoints

## The problem

A recovery in a second needs the state of a second ago, and few bytes need rare checkpoints. Courier's changes take 428 bytes an event when they are saved each second, and 210 when they are saved every ten. In its form that runs for ever they take 743 at two seconds, and 310 at thirty.

## The decision: a relay is not a checkpoint

A *relay* sends each vnode's changes of the last second to its successors. The relays since the last checkpoint are the vnode's *tail*. The log never names a relay as a checkpoint. A generation's record may only say that it *resumes* from one, which is a hint that each member verifies.

So nothing that is durable has changed, and each party relies on what it did:

| Who | Relies on | What has changed, and where it is ensured |
| --- | --- | --- |
| Sinks | An epoch is sent once it is in a checkpoint in the store. | Nothing. A team that owes sinks anything does not relay (`may_relay`). |
| Backups and restores | The checkpoint, and the log since. | They have up to 30 s more to replay. A restore drops the hint. |
| Stopped views | The checkpoint that is kept, and stops that hold from it on. | A generation with other stops never resumes, which `Ledger::apply` asserts. The members first save their tails as a checkpoint, which needs no engine. |
| Forks | The parent's checkpoint. | The same. A fork does not relay. |
| Team splits | A checkpoint with the newest catalog. | A new catalog ends relays until it is in one. A split is refused while relays are ahead of the checkpoint, and pauses them, since the new team would hold producers back during its replay. |
| Loans, new pools, twins | Some checkpoint. | It may be 30 s old, and they catch up. A team with twins does not relay. |
| The collector | The ledger's checkpoints, and its epochs since. | Nothing. No object holds a tail. |
| Admission | That unsaved rows fit in memory, and replay quickly. | A settled relay counts as saved, since it frees the journals. Tails may take a tenth of the memory. Relays end 15 s into a checkpoint that is not written, and producers are then held back as before. |

The one way to lose data is a wrong checkpoint. An owner's next one is the sum of its tails and of what has changed since. So `plan_save` asserts that each tail leads without a gap from the last checkpoint to exactly where the engine goes on.
Tails of two histories must never meet, since a replay may leave a kernel's facts in other shards. Each start drops what lies after it, only the present generation's messages count, and only a member of the generation just before trusts what it has.

## Options

| Option | Why not |
| --- | --- |
| Keep the journals back to the checkpoint, and net from those. | They are several times the size of packed sections, and netting 30 s of them would stop the engine for seconds. The fall-back would need no reload, though. |
| Log each relay as a checkpoint whose objects are in memory. | Some 130 places take the ledger's checkpoint for durable. |
| Save the tails to the store before every recovery. | It is the simplest, but puts hundreds of megabytes of uploads before the first result. |
| Keep the payloads that were sent, and replay only the lost worker. | It needs no relays at all. But what a worker sends depends on which vnodes it has, so the replay could not be shared. |
| Have the leader track who holds which tail. | A machine's workers are often given up in two steps, and then no guess fits. A member that lacks a tail asks all others instead. |

## The fall-back

If an owner and all successors of one of its vnodes are lost, a member asks in vain for 1.6 s. The next generation then starts from the checkpoint, and **every member loads its state from the store**, at about 10 s a GiB for each thread.
It replays at most 15 s of work, or 30 s of input, and what came while the next checkpoint was being written. A team that is 70% busy is fresh again after about 50 s, and 3.3 times the load.

## Measured

Each figure is from one run on a machine with a load of 50 to 140 on 32 cores, so trust the bytes more than the times. The builds also differ by a day's other work on the engine.

`recovery.py --events 6e6 --runs 2`, with three workers of one thread and 0.7 GiB each. The last column ran at 3,000 events a second around the faults, and the others at 4,000.

| | 6e37a777 | With copies | With relays too |
| --- | --- | --- | --- |
| Bytes that the workers wrote for an event of the flood | 372 | 371, 386 | 172 |
| Their CPU time for it, µs | 37 | 44, 42 | 34 |
| Worst freshness after a kill, s | 5.65, 4.43 | 2.32, 1.85, 2.05 | 0.84, 0.95 |
| The same after a freeze | | | 1.68 |

Courier's form that runs for ever ran for 400 s at 5,000 events a second on four workers, through five kills of workers and one of the leader. All 150 views that were checked equalled the oracle's. It wrote 566 bytes an event with all those faults.
In its calm stretches one worker's checkpoints came to about 400 bytes an event, 20 s apart, and its relays to about 1,100 on the network. **So a quarter of the 1,200 to 1,500 bytes of 8af3d21d is not reached in that form.** Sums keep the removal of a key that came and went, and all recent changes.
When two of the four workers were killed together, the team fell back to the store, and results were up to 12.8 s late. A single kill cost 2.1 and 2.7 s there.

By estimate the CPU time was to stay level, since a byte is now packed twice and sent. A relay has zstd's level -4. Packing has moved off the worker's network thread.

## The simulator

Its usual storms hardly tested this: twelve seeds had 225 relays, and not one generation resumed. Catalogs and members change too often there. The seeds from 900,000,000 on are made for it.

| Mode, of those seeds | Seeds | Relays | Generations that resumed | Reports of missing tails | Checkpoints before a stop |
| --- | --- | --- | --- | --- | --- |
| the plain one | 48 | 16,742 | 65 | 40 | 0 |
| `--runaways` | 32 | 1,025 | 5 | 1 | 29 |
| `--stops` | 16 | 490 | 7 | 3 | 4 |

None failed, nor did 40 ordinary seeds in each of the seven modes with the model. After the rebase on concurrent stages, 48 plain seeds, 24 with runaways and 4 with teams passed.

## What came of it

It landed after the review of [5520](5520-a-review-of-relays.md), which found a way to lose data.
