# 2720: Small aggregates stay on few vnodes, and a key says how far to spread

## The problem

Every aggregate hashed its groups over all 4,096 vnodes. So each worker was called for nearly every aggregate, its top-N and its sink in every epoch, and a small aggregate had a shard of `state` for each group.
Views are mostly created on empty tables, and one over a retention can never be built again. So no statistics can say whether an aggregate will have ten groups or a billion.

## The options

- *Statistics and a replan*, as rankings had. That fails for views over a retention.
- *Start narrow, and spread when a vnode grows.* Senders run ahead of owners by several epochs, so both placements would have to be fed for a while, and that through rollbacks. It was not built.
- *Eight vnodes for all*, as the kernel's prototype had. Courier's largest DISTINCT grew by 6 bytes an event. After a billion events each shard would hold about a gigabyte, and copy it whole whenever it grows.
- **Let the key decide.** This was chosen. There are few small numbers, words and whole minutes, and countless large numbers, UUIDs and texts with digits. `Partitioner` estimates a key's entropy, and hashes it over twice the vnodes
  for each bit beyond 18. It is a pure function of the key, so nothing ever moves, and a table whose ids grow spreads out by itself.

The estimate is wrong for countless short texts without digits. So each aggregate also has a least number of vnodes: 512 divided by the aggregates of its table, and all of them if those are one or two.
A view's own rows are placed in the same way, or on one vnode if a `LIMIT` bounds them. Nodes and views of format 2 keep their placement.

## Measurements

These are single runs of `engine_cost` on Courier with the old star join, on 16 members with epochs of 5,000 events, on a busy machine. All had the same digest.

| vnodes that a table's aggregates share | all for each | 8,192 | 2,048 | **512** | 64 |
| --- | --- | --- | --- | --- | --- |
| CPU µs an event | 163 | 152 | 154 | **138** | 133 |
| MB of state | 628 | 593 | 578 | **563** | 559 |
| rows that rankings pass on, in thousands | 1,918 | 1,899 | 1,679 | **1,280** | 1,222 |
| the stages' busiest members, ms an epoch | 88 | 87 | 91 | **87** | 82 |

The first column already has bounded views on one vnode. Without that it was 169 µs.

## What went wrong

- The gain is 18%, where the layout study's estimate for a cheaper kernel was 30%. Most calls are the senders', which no placement of groups can spare.
- A DISTINCT clears six bits of a key's last byte, which can be a text's terminator. The estimate must not parse that byte.
- The fuzzer found split groups when a `DROP` came during a backfill. The older nodes, which only the build's graph has, lost their placements. That fault was there before for resumed nodes.

## Open questions

- The busiest member has more of each stage now (2.0 times the mean, against 1.7). Nobody has measured that on hundreds of workers.
- Partitioned top-Ns, windows and joins still use all vnodes.
