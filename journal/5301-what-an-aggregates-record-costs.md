# 5301: What an aggregate's record costs, and why it is not half

## The problem

Aggregates take about half of a Courier event's time in the engine, and the goal is half of all time. We sampled `engine_cost`, and counted instructions with Callgrind on 28 of the costliest views, since this machine has no counters.

| Steady `--forever`, two members | Share of the time | Instructions for each record |
| --- | ---: | ---: |
| pre-aggregations | 21% | 2,000, with the passes of its rows |
| owners of groups | 13% | 4,800, with what they emit |
| owners of DISTINCTs | 6.5% | 1,700 |
| describing checkpoints | 7% | 550 for each change |

**The profile is flat down to single lines.** No function of the engine has much over 3% of the time. Within the hottest, no step takes over about 100 instructions: a hash, a probe, the journal, each varint.

**Two views were blamed wrongly.** A profile names an operator by the first view that reads it. `release_health_1` is the first of 148 that share one kernel and one pre-aggregation, and its own percentile takes 0.2% of the time. `merchant_dishes_1` is not among the 50 costliest operators.
The costliest operator of a single aggregate takes 0.8%.

## What was built

| Change | Its gain by itself |
| --- | --- |
| [Tighter tables](5300-tighter-tables.md), and a checkpoint that copies a key's only change without reading it again | 1.1% of `--forever`, and 1.3% of plain Courier |
| A value of the same size changes in place, and is journaled with one copy | Not timed apart from the next three. |
| A ranking dismisses a group by its stored bytes, if a count, a sum, a minimum or a maximum puts it past the bound. The group is then neither copied nor decoded. | With the rows above and below, the owners of groups run 5% fewer instructions early in a run, when most groups are shown. |
| An extreme with one value skips its heap, and a head that is unchanged is copied | The heaps run about a sixth fewer instructions. |
| A DISTINCT's record says how long its value is, and a block with one row is netted without a list | With the first two rows, the owners of DISTINCTs run 9% fewer instructions. |
| An entry is fetched four keys ahead, and not in batches of 64 | 0.9% of `--forever`, and 0.2% of plain Courier |
| A ranking by an average or by a sum of floats dismisses groups too, by an estimate with a margin | 12% and 10% of the whole time of two such views. Courier has none. |
| Up to 64 groups add their sums in four banks, and a short record is sent with one copy | With the row above: 0.5% of `--forever`, 0.7% of plain Courier, 1.2% of the BI mix, 2.2% of Tidewater, and −0.2% of TPC-DS |

Each pair of builds took turns on one core of a busy machine, once, and gave equal digests. An earlier study found 1.4% between two equal builds, so the small gains are within the noise. The kernel changed between the counts of instructions. These are the first six rows together, against the engine with the kernel's new replays:

| | Events a CPU-second | Gain | State, MB |
| --- | --- | ---: | --- |
| Courier, steady `--forever` | 14,566 to 15,957 | 9.5% | 742 to 665 |
| Courier, plain, events 0.6M to 1M | 31,285 to 33,344 | 6.6% | 507 to 465 |
| the BI mix | 114,875 to 120,399 | 4.8% | 1,240 to 1,149 |
| TPC-DS at scale 0.1 | 91,283 to 95,259 | 4.4% | 413 to 392 |
| Tidewater | 2.01M to 2.07M | 3.0% | 317 to 279 |

The earlier build also counted the kernel's work for its author, which may flatter these by a little. In `--forever`, rankings took 14% less time, DISTINCTs 12% and checkpoints 11%. Pre-aggregations and other aggregates took the same.

**The counts have not changed**: the passes, the partial records and the writes of state are as many as before. So the roofline is still 4 to 9 µs, and an event of `--forever` takes 63 µs here with epochs of 10,000 on two members. The goal of half is missed.

## One entry for each value, for all views, was not built

A DISTINCT's record costs about 2,700 instructions from its sender to its checkpoint, of which the write of state is about 900. All DISTINCTs take about 13% of the time.
Sharing a value's entry among views saves the write and the owner's bookkeeping, but not the sender's work or the group's key. We estimate 7% of all time, as the study did. Against that:

- One operator would have the work of dozens. A worker's threads share a stage by its operators, and teams are divided by views.
- The entry needs each group's key, or else a dictionary in each vnode, whose counts are a write for nearly every record again. With the keys, a session's entry takes about 900 bytes. An edit that concerns one view would journal and save all of it.
- A busy value, or NULL, would put all views' work on one vnode.
- Views that are created one by one need a running operator that gains and loses members, through backfills, stops and forks. Nothing does that today.

## Other ideas

| Idea | Verdict |
| --- | --- |
| One record for each group, with a list of its values | Two members send 6.5 records for each changed group, but sixty would send about one. So it gains only in small clusters. |
| Numbering a DISTINCT's groups in each shard | About 5% of the state, for one more probe a record. Not built. |
| Computing a ranking's other calls only for the groups that it shows | About 6% of the time, by estimate. It needs the facts of a group to be read again on demand. |
| No runners-up for the maximum of a window's own time | It is right only in views without lookups, since an edit may retract any fact. Those are few. |
| Giving freed pages back after 20 s and not 1 s | Measured: no change. The 3 to 17% spent clearing pages are first touches, and follow the peak of memory. |

## Wrong guesses

We expected short paths for the common cases to take a quarter off the owners. They took 5 to 9% of the instructions, since each step was already near what safe code over bytes of varying length costs.
What stands in the way is the number of such steps. Halving it takes records and state of fixed width, in columns, with group keys as numbers from the sender to the view. That is a new operator and a new kind of table, and was not begun.
