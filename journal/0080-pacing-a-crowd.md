# 0080: A crowd's messages are paced by what they cost

Its waves were replaced in [0140](0140-a-line-instead-of-waves.md).

**Problem.** Freshness ends when a subscriber holds an epoch, so even one whose views did not change needs a message for
it. Epochs come ten times a second: 400,000 writes a second for 40,000 subscribers. We had guessed 6 µs a write. A profile
of a gateway on a shared machine gave 23 µs, two thirds of it in the kernel, which over loopback also receives the packet
and wakes the reader. That is 9 cores, and the budget is 4.

**Options.** Tidewater at 200,000 events/s for 20 s, 40,000 connections on 4 gateways, answers checked, on an otherwise
idle 32-core virtual machine that also ran the load. Three runs each, alternately.

    freshet bench --spawn --gateways 4 --rate 200k --subscribers 40k --duration 20s

| | p50, ms | p99, ms | gateway cores | memory, all four |
| --- | --- | --- | --- | --- |
| A. Waves at most 200 ms apart; all go to the wave's epoch, in random order (67a1c8f) | 283-309 | 466-509 | 5.6-7.5 | 766-795 MiB |
| B. No pacing; each goes to the newest epoch at its turn, in a steady order | 182-186 | 359-468 | 9.0-9.6 | 652-728 MiB |
| C. As B, with waves busy a sixth of the time and at most 400 ms apart | 340-352 | 579-610 | 3.3-3.5 | 656-671 MiB |

A differs from the others in more than its pacing, since the whole system moved on between the commits.

**Decision.** C, the only one within the budget. Since the trade is real, `--max-pacing 0s` gives B. The rest between waves is
in proportion to the wave's measured time, so a small crowd is not paced at all. It is capped by the number of waiters
too: on a busy machine a wave is slow because it waited for the CPU, and resting for that would be waiting twice.

## Further runs of C
| | runs | p99, ms | max, ms | gateway cores |
| --- | --- | --- | --- | --- |
| 2% never read, and one gateway is killed after 12 s | 3 | 600-724 | 817-1,506 | 3.3-3.9 |
| 2% never read | 1 | 631 | 807 | **4.4** |
| 100,000 subscribers on 7 gateways | 1 | 650 | 834 | 9.7 |
| 200,000 subscribers on 12 gateways | 1 | 1,818 | 2,975 | 18.2 |

A subscriber costs 17 kB at 40,000 and 10 kB at 200,000, counting the gateways' whole memory. The run over budget shows
how much a write's cost varies on this machine: at the 400 ms cap the pace can't give way any further. At 200,000 the
gateways and the load together wanted more than the machine had.

## What failed on the way
- The first profile had 6% in a binary search of the ring, all cache misses, for an answer that the previous subscriber had
  just been given. A channel now keeps its last unfiltered delta.
- Waiting on a `watch` channel wakes subscribers in a random order, so one could be first in a wave and last in the next.
- The first time a gateway was killed, the worst freshness was 18 s (on a machine under a load of 80). Our client sent all
  10,000 to the next gateway, more than it had files for. It answered 503 on connections that stayed open, until it had
  none left even for its status. Refusals now close, and the client picks any other gateway.

**Price.** A subscriber's socket leaves the HTTP library once the head is written, so chunks, events and WebSocket frames are
ours to frame: about 60 lines.
