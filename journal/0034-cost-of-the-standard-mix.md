# 0034: Where the standard mix spends its CPU

**Problem.** The goal is a million events a CPU-second over all processes. The first whole cluster made 466,000, on a
machine with a load of 44 to 72 on its 32 cores.

## Measuring on a shared machine
One binary on one input gave anything from 784,000 to 1,331,000 events a CPU-second, as its neighbours came and went.
Running old and new side by side on different cores still left 15% of noise, more than most changes are worth. Pinning
both **to the same core** at the same time gives them the same neighbours, and ratios that repeat within about 2%. The
figures below are taken so, from the engine alone (`--example tidewater`), on three seeds, and the digests of all changes
were equal.

| change | gain on each seed | kept? |
| --- | --- | --- |
| read records just before they are received (0032) | 1.1%, 3.3%, 2.7% | yes |
| sort records by vnode | -0.5%, -2.5%, -3.2% | no |
| fat LTO with one codegen unit | 4.9%, 4.5%, 3.0% | no: the benchmark alone took 6.5 minutes to build |
| thin LTO for x86-64-v3 | 2.8%, 3.0%, 1.2% | no: the binary would not run everywhere |

The baseline of the last two had frame pointers, so they are flattered a little.

## The profile
60M events through four workers, as shares of the workers' and the gateway's samples:

| | share |
| --- | --- |
| engine | 70% |
| the rest of a worker: packing checkpoints, the exchange, the store | 17% |
| gateway | 13% |

Within the engine, in a later profile of it alone: pre-aggregation 23%, joins 18%, top-N 17%, aggregates' state 15%,
saving 7%, keyed tables 6%, sinks 3%. No function is above 8%, and the largest is the wait for prefetched hash buckets.
The workers held 1.37 GiB of state after 60M events, and 2.96 GiB of memory at their peak.

## A wrong guess: the allocator
Up to a fifth of all samples were in the kernel, zeroing pages. We took that for mimalloc returning memory and faulting
it in again. It was not. Over 20M events the default made 601,000 events a CPU-second, never purging 571,000, and
purging after 10 s 631,000, or 627,000 without huge pages: one run each, and all within the noise. Over 60M events a
longer delay *raised* page faults in the engine from 7% to 9-10% of the samples, and the peak from 3.0 to 3.6-3.8 GiB.
It is the first touch of a page that is dear in this virtual machine, so what counts is the peak. The allocator keeps
its defaults. Instead a checkpoint is no longer copied whole before it is uploaded (`3a15e3f`), and slices are smaller
(0031).

## Where it stands
With these changes and those to the operators and their state, 60M events through four workers made 1,039,000 events a
CPU-second over all processes, with 1.72 GiB of state. That is one run, at a load of 68 to 85. Two million is out of
reach of tuning: the engine alone makes 1.1 to 1.6 million here.
