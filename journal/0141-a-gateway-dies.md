# 0141: A dead gateway's subscribers come back at random

**Problem.** On many machines, killing one of four gateways made the median of *all* subscribers 3.7 s, and the worst 7.4 s.
We suspected snapshots in place of deltas, and gateways that had to start watching views. The report could not tell, so it now
counts how subscribers resumed, and the slowest's time from its last new epoch on one connection to its first on the next.

**Causes.** In no run since has anybody resumed with a snapshot. We found three others by reading, and did not measure them apart.
- The benchmark's subscribers all went to the *next* gateway, as its producers do. So half of all subscribers were on one link.
- Every client came back after exactly 100 ms. That is 10,000 handshakes at once, into a queue that waves already overflowed
  ([0140](0140-a-line-instead-of-waves.md)), and a lost handshake is repeated only after a second or more.
- A dying gateway closes all its sockets at once too. A client that loses that packet waited through 3 s of silence.

**Decision.** The Rust client and the benchmark wait a random time of up to a second, pick any other gateway, and give up on
silence after 2 s. The Python and TypeScript clients and the console spread their return too.

    scripts/narrow-link 200000 500 freshet bench --spawn --workers 2 --rate 20k --gateways 3 --subscribers 12k \
        --duration 15s --faults 7s:kill:g1

Three runs each, on a shared machine under a load of 10 to 90. The first two lines took turns. All answers were right.

| | packets dropped, thousands | worst freshness from the fault on, s | slowest resumption, s |
| --- | --- | --- | --- |
| before (bafd6a2) | 480 / 746 / 1,131 | 7.5 / 12.2 / 12.2 | not counted |
| after (69672ec) | 243 / 163 / 168 | 5.5 / 4.0 / 4.5 | 6.8 / 3.7 / 5.1 |
| after, and the gateway freezes instead | 138 / 244 / 176 | 3.8 / 8.0 / 5.0 | 3.3 / 9.6 / 4.0 |
| after, `--message-rate 15000` | 5 / 4 / 2 | 1.6 / 1.8 / 1.6 | 1.4 / 1.7 / 1.5 |
| the same, and the gateway freezes instead | 5 / 2 / 0 | 3.2 / 3.2 / 3.2 | 3.0 / 3.0 / 3.1 |

**A wrong guess.** We took the second line for what remained of the storm, and a nominally wider link (270,000 and 1,500) gave the same.
But that one dropped 375,000 packets with no fault at all: the three gateways share it, and it can't really carry their 180,000
packets a second. So those lines show a link that is too narrow for the rate, and there **the limit of 5 s is not kept**.

**Price.** On a wide link the worst freshness through a kill is 1.6 s, where it was 0.8 to 1.5 s. And a client that we did not write
may still come back in a herd.
