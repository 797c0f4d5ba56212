# 3080: What a checkpoint costs

Every figure here is from one run on four cores, in a build without link-time optimization, on a machine whose load average was 60 to 300 on 32 cores. Shares of a profile and counts of bytes can be trusted, and times hardly.

## Tidewater's lost fifth

[2900](2900-old-against-new-after-kernels-teams-and-steps.md) found Tidewater a fifth more costly than at `ee39a249`, and suspected netting. We profiled four workers at full speed over 30M events.

| Share of all samples, of which the workers have about three quarters | Before | After |
| --- | ---: | ---: |
| describing and netting the changes | 6.6% | 1.8% |
| zstd at level 3 | 6.8% | 7.5% |

**Netting was only half of the loss. The other half is zstd**, which `engine_cost` does not run.

- A table whose netting removes less than an eighth of its bytes is now copied for the next 15 checkpoints. A sample of the vnodes would need no memory of earlier checkpoints, but a kernel's tables are on a few vnodes only. The bytes written went from 30 to 31 an event. The workers' CPU time went from 36.6 s to 35.8 s, which is within the noise.
- A worker's checkpoint with over 8 MiB of changes now takes zstd's level 1. On a sample of Courier that writes 6% more, and level −1 writes 15% more. The second column is from before this change. After it, zstd had 6.3% of the samples.

On a new seed, the build before all this took 1.49 µs an event, and the one after it 0.95. That one has other changes to the operators and the allocator too, and the machine's load differed.

## Workers that spill

- A flush saved its vnodes whole. A worker of 64 MiB wrote 3.3 MB of small tables and recent changes in order to flush 1 MB, beside 1.9 MB of changes. Now a flush starts a chain afresh only if it takes most of the vnode. The price is longer chains for a successor to read.
- Walking over all tables, to add up their sizes, was about 8% of the samples on workers of 128 MiB. A node now remembers its tables' sizes until one is opened for a change. That was not measured by itself.

Before the second change, three workers of 128 MiB took 800,000 Courier events at full speed for 288 µs and 1,600 bytes each. Reading sorted runs was about a fifth of the samples, the allocator 8%, and the operators' own code 14%.
**So a cluster that spills is still far from half of its speed.** Its memory limits the unsaved rows, which makes its epochs small, and a small epoch costs four or five times as much for each row in memory too.

## Paced Courier still writes 1,360 bytes an event

The command of [2820](2820-small-checkpoints.md) wrote 1,358 bytes an event, where it had written 1,368 to 1,453, and the aim is 520. Before compression, 1,834 MB were changes and 1,159 MB were rewrites. The indexes were 27 MB of the 1,090 stored.

We took one checkpoint of 595 KB apart, and compressed it without each kind of record in turn.

| Left out | Saves |
| --- | ---: |
| each operator's first map, mostly aggregates' groups | 49% |
| the views' recent changes | 15% |
| each operator's first index, mostly the views' rows | 13% |
| all other tables | 12% |
| the markers that name tables | 3% |

Many groups have values of 100 to 200 bytes, of which an epoch changes a few. **We expected to halve those by writing a value as a patch to its last one.** A script tried that on the same checkpoint. Patches that follow both values in step saved 6% of it, and patches that copy from anywhere in the old value saved 13%.
Only a quarter of the maps' records had a patch that paid. A patch also needs its base in memory when it is loaded, which rules out tables that have spilled. It was not built.

Rewrites now wait until they fill a checkpoint's allowance, so that fewer checkpoints read through all recent changes. That changes no bytes.

## Open questions

- The interval is still the only large lever, and without a twin the replay bounds it.
- Vnodes still have a table each, in memory and in sorted runs.
- A deleted row stays in a sorted run until a merge is due for other reasons. No rule bounds that time.
