# 3320: The full run with teams and twins

## The question
Do 300 one-core workers keep Courier's 1,200 views fresh at 2M events a second for 40,000 subscribers? If not, which rate holds for ten minutes, and what limits it?

One machine can't say. It has cores for 24 workers, which carry 300,000 events a second at 58 µs each ([3170](3170-twenty-four-workers-on-idle-cores.md)). At that cost 2M would keep 116 cores busy.
But the cost grows with the state and with the number of members, every stage waits for its slowest member, and one machine has neither a network nor a store that is far away.

## The size of the cluster
The 24 workers wrote 450 to 700 bytes an event, and held 700 to 950. Ten minutes at 2M a second would then write at least 540 GB, and hold at least 840 GB.
So the store gets 20 machines with 32 GiB of disk each, and each worker 4 GiB of memory. Both are just enough for 2M, and have room at half of that.

That sizing was wrong twice. A machine had 24 GB free, and twins wrote about 1,400 bytes an event.

## The runs
They had three sets of machines: a to d, e, and f to h. The last set was the most disturbed, and lost about a quarter of its CPU time to its hosts. We did not measure that for all machines of the others.
*Lag* is the status's, read every 5 s. Only f and g have subscribers' figures and checked answers, which are in [the manual](../docs/explanation/scale.md).

| Run | Build | Events a second | Settings | What happened |
| --- | --- | --- | --- | --- |
| a | `66b202cc` | 1M | defaults | Twins ended after 20 s, at under half load. The lag was 0.4 to 6.7 s. Reads from the store were the largest wait, and a view was forked off. |
| b | the same | 1M | no twins, steps or forks | The lag was 0.4 to 0.8 s for 30 s, at a quarter of the CPU. Then a needless deal of workers raised it to 7.4 s. |
| c | the same | 1M | no twins or forks; input on its own disks | Reads fell from 44% of the slow epochs' time to 15%. Ordinary epochs of two teams were divided into steps, which kept them 2 to 4 s behind. |
| d | the same | 400,000 | defaults, with faults | Twins hid five faults, with a lag of at most 1.0 s. The sixth hit a team whose other twin was still recovering, and ingestion stopped for 95 s. |
| e | with most of 3220 to 3341 | 600,000 | defaults, with faults | Successors loaded a lost machine's vnodes in about 2 s, where d took up to 15. One team was at its limit from minute 5, and got no workers. The store was full after eight minutes. |
| f | `9c2ae9c3` | 400,000 | defaults, with faults | The p99 was 1.5 to 6.1 s for seven minutes. One twin then was 20 s behind, the partition hit the other, and producers never caught up. |
| g | `31e4c188` | 200,000 | defaults, with faults | It kept up, with a p99 of 3.3 s. One worker was given up without a fault of ours. |
| h | the same | 2M, for a minute | defaults | It took 790,000 a second. Twins did not end, and one team was 78% busy while three were 10% or less. |

Before the first release, 200,000 a second had a median of 2.0 s, a p99 of 14.4 s and a worst of 24.7 s, on other machines and views ([3321](3321-runs-on-many-machines-before-the-first-release.md)).

Runs a to d led to 3220, 3221, 3242, 3260, 3340 and 3341. **Their gains on many machines were measured only together, and together with a better store.** SeaweedFS 4.48 fetches a whole chunk for any range: 1 MB for a read of 15 KB. Version 4.18 does not, and ran from e on.

## What the slow epochs waited for
These are shares of the critical paths of the slow epochs that the status listed, 1,176 in f and 1,113 in g. They include twins for which nobody waited.

| | f | g |
| --- | --- | --- |
| earlier epochs | 51% | 47% |
| a stage's slowest worker computing | 18% | 17% |
| records on their way | 6% | 7% |
| a process that did not get to run | 5% | 7% |
| reading input, and writing the log | 9% | 11% |
| new generations, and loading vnodes | 7% | 7% |
| checkpoints and the rest | 5% | 6% |

In both, the eight operators with the most time on those paths were kernels, in their stages 5 and 6.

## The wrong guesses
- **We expected CPU time to be the limit.** The mean worker was at most about half busy in any run.
- **We nearly built a way for workers to fetch input from the gateways**, after run a. Most of those waits were the test store's own.
- **We took 1,200 single `CREATE`s for six minutes' work.** On 300 workers the first 370 took four minutes. No teams were made meanwhile, and twins ended three times. Then a standby took over, for a cause that we did not find, and the statement under way got an error. So no run had one request for each view.

## Open questions
- A twin that is behind should compute several epochs as one, as a fork does, or begin again from the other twin's checkpoint.
- In f and for half of g, epochs stayed 100 ms apart although teams were behind. The pacing's trials seem to fail on noisy machines.
- Which rate holds for ten minutes without twins? Runs b and c suggest far more than 200,000.
