# 0142: An answer costs by what changed

**Problem.** Each gateway asks every worker about every epoch. The question listed 1,200 views, and the worker looked each up three
times, although in a large cluster it has news of few. Each question was also a job of its own for the engine's thread. With 48
workers and 4 gateways, those loops were among the dearest functions of the engine's thread.

**Options.**
- *A standing question*, which workers answer unasked, would save the question's packet. But workers would hold something on a
  gateway's behalf, and every fault would need a second cure beside asking again. Not built.
- *Make asking cheap* (b38c483). The views are bits, about 240 bytes for 1,200. A worker walks the views that it has changes of, and finds
  dropped ones by a difference of sets. One job answers all the gateways that wait.

    freshet bench --spawn --gateways 4 --workers 100 --rate 100k --subscribers 8k --duration 10s

Three runs each, alternately, on a 32-core virtual machine that ran nothing else. Its host was busy during the first pair.
The second line also has [0140](0140-a-line-instead-of-waves.md), which does not touch the workers.

| | workers, cores | gateways, cores |
| --- | --- | --- |
| before (72afe3b) | 7.74 / 6.22 / 5.25 | 2.30 / 2.09 / 1.75 |
| after | 6.70 / 4.76 / 4.80 | 2.04 / 1.48 / 1.49 |

Each pair gained, by 9 to 23% on the workers, but the ranges overlap. What is left of an answer is mostly its two packets.

## Where the rest of a steady 100 ms epoch goes
One run on a shared machine, 500,000 events a second on 4 workers, had a median freshness of 119 ms. By arithmetic, 25 of them
are the benchmark's producers waiting for their tick, and 50 are the wait for the seal. From the seal to the subscriber took 15,
by the messages' `lag_ms`. That leaves about 29 for making, sending and decoding a batch and storing its segment, of which up to 20
are the pace of segments. A faster pace would buy about 10 ms with more writes to the store, so we left it.
