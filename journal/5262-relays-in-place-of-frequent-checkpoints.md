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
