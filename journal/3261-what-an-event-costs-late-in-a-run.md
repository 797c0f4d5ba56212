# 3261: What an event costs late in a run, and why a shard counts its copies

Each figure is from one run on a machine with a load of 50 to 150, where equal runs differed by up to 30%. Compared runs ran at the same time unless it says otherwise. Those of `engine_cost` had no link-time optimization, and equal digests.

## Cells pay, but late

One member got 4M events of all of Courier, in 1,200 epochs that stand for ten minutes. Its caches had 320 MiB, as in a worker of 3 GiB.

| | µs an event, by minute | mean | state, MB | million rows out of kernels in the last two minutes |
| --- | --- | --- | --- | --- |
| no cells | 51, 64, 75, 87, 92, 93, 103, 112, 132, 130 | 94 | 1,943 | 89 |
| cells | 45, 62, 73, 89, 91, 104, 100, 101, 112, 119 | 90 | 2,237 | 63 |

**They gain nothing for seven minutes, and then about a tenth, for 15% more memory.** With only the 131 views over order items, after 14M events that were generated for 400,000 a second, they gained 11%. So they stay. They are never stored, so no format depends on them.

## Where the time goes

In the last two minutes the kernels had 37 of about 92 CPU-seconds, their pre-aggregations 16, and the groups' owners 19. Within the kernels, replays had three fifths of the samples, moves of cells a tenth, and joining new facts a seventh. Adding rows to cells, which is part of those, had a quarter.
No function had over 5% of a worker's samples. **So the growth stands: nothing here removes it.**

- *A larger cache of copies gained nothing.* 16 MiB in place of 4 took 12% more time for all of Courier, and 32 MiB 2% less for the order items.
- Reading packed facts now prefetches the rows of later pages. It had 4% of the samples before, and the gain was not timed by itself.

## The slow kernel on 300 workers

There the kernel over order items took 100 to 500 ms of an epoch on one member, and once 2.6 s on a joiner, for which its views were forked.
**We guessed that a busy key's facts lay on few members, and did not find that.** On eight members after 36M events, the busiest took only 1.28 times the mean in that stage. The team had only four workers, and an edit's replay comes to all of them at once.

But its shards were huge. A shard was full at 16 MiB of facts, and an order item takes about 24 bytes, while the copies that it brings take over ten times that. So a member had one or two shards, which can't be dealt evenly, and which are compacted, netted and indexed at one go.

- **A lasting copy now counts as 64 bytes of its shard.** By estimate, that makes the order items' shards a quarter as large, and leaves those of pings nearly as they were.
- An epoch can be interrupted after each shard that it indexes. We think that the joiner's 2.6 s were the indexing of the logs that it had loaded, and did not reproduce that.

With both and the prefetching, two members had 1,376 MB of state after 21.6M events, against 1,351. The kernel's stage took 20.0 CPU-seconds. The old build took 28.3 beside it and 21.6 in an earlier run, so no gain is shown. The pauses themselves were not measured.

## As users do

With a retention and one request for each view, one worker took 108 µs and 710 bytes for each of 1M paced events, against 100 µs and 661 bytes without. Those two did not run at the same time. The 1,200 requests took 243 s.

## The BI mix's lost 7% are zstd

Over 8M events on four workers, compressing took 9.3 CPU-seconds, against 5.4 at `ee39a249`. That is 0.5 µs an event, which is about the whole loss, and for it an event writes 225 bytes and not 315.
A large cluster is short of the store's bandwidth before it is short of CPU time, so that stays. The aggregates took as long as they had.

## Open questions

- A replayed order item costs 2 to 3 µs, probably because its order's copy is fetched and split into all its columns and keys. The cache could fill only what the concerned readers need.
- Order items are placed by their menu item, which has the most keys in a batch. Placing them by their order would copy each order once and not three times.
- A joiner could index its logs while it preloads them. A rollback also drops the index of the open shard.
- The order items' 131 views have windows that replay nine facts for each new one.
