# 0140: A crowd stands in one line, and is called at a steady rate

This supersedes the pacing of [0080](0080-pacing-a-crowd.md).

**Problem.** On many machines, a gateway with 10,000 subscribers had 11.8 million packets dropped by its network device, and
its worst subscriber was 3.5 to 5.6 s late in calm minutes. Loopback has no queue to overflow, so one machine never showed it.
Reading loopback's counters every millisecond did: a wave was 370 packets a millisecond (p99 of 10 ms windows), and the
median window had one.

**Options.**
- *Waves* (until 312bc57): all are woken together, and then there is a rest.
- *A line*: whoever has had a turn goes to the back, and turns are given at `--message-rate`, at most 450 at once. The median
  window has 62 packets a millisecond, and the p99 has 105. Sockets also retransmit at even intervals now, without doubling.

`scripts/narrow-link` gives loopback a queue. Three runs each, alternately, on a shared machine under a load of 25 to 95.

    scripts/narrow-link 90000 500 freshet bench --spawn --workers 2 --rate 20k --subscribers 10k --duration 15s

| | packets dropped | retransmission timeouts | p99, ms | worst, ms |
| --- | --- | --- | --- | --- |
| waves | 103,504 / 25,383 / 729,707 | 24,273 / 2,024 / 283,830 | 926 / 798 / 1,811 | 3,837 / 1,437 / 6,979 |
| the line | 1,268 / 1,054 / 236 | 22 / 1 / 0 | 551 / 497 / 513 | 697 / 587 / 681 |

## Which rate
40,000 subscribers on 4 gateways, 200,000 events a second for 15 s, alternately, on a 32-core virtual machine that ran nothing
else. Its host was busy during the first round. The line's commit was 72afe3b with only this and
[0142](0142-what-an-answer-costs.md) added.

| | p99, ms | gateway cores |
| --- | --- | --- |
| waves (72afe3b) | 540 / 559 / 498 | 2.91 / 2.98 / 2.87 |
| the line, 30,000 messages a second | 502 / 497 / 493 | 3.69 / 3.02 / 2.86 |
| the same on one thread, not two | 500 / 498 / 489 | 3.57 / 3.50 / 2.70 |
| the line, 50,000 | 375 / 371 / 373 | 3.93 / 4.11 / 3.53 |

**Decision.** 30,000. The higher rate is cheap for what it gives, but leaves no slack under 4 cores, and with the
acknowledgements it is 100,000 packets a second, which we have not tried on a real tunnel.

## A message did not get much cheaper
We had hoped to halve its cost. On the shared machine, at 30,000 a second, the delivery threads spent 0.28 of a core in our
code and 0.53 to 0.55 in the kernel, of which 0.25 is loopback receiving the packet and waking the reader. There is one write for
each message, and the HTTP library was already out of the way. The rest is spread over dozens of cache misses.
- Spreading made it dearer at first. Neighbours in a wave all wanted the same span of epochs; in a line the span changes twice
  an epoch. So small deltas are now merged on the spot and written row by row, without Arrow (0cf6506). That won the loss back
  and no more. Our share hardly grows with the rate, so most of it is still these merges.
- Not built: a sweep over an array of sockets in place of a task each, and `io_uring`. By the profile, each would save under a tenth.
- Not built: cutting the line into one group for each epoch, which would halve the merges.

## Price
- A crowd that is served every epoch, but is larger than one call, waits for its turns. With 2,000 on each gateway the median
  was 189 / 152 / 156 ms, against 208 / 156 / 142: no clear loss, though the rate must add up to 50 ms for the last in line.
- **The rate does not follow the network.** Where a link can't carry two packets for each message, the drops are back
  ([0141](0141-a-gateway-dies.md)), and the operator has to lower it or add gateways.
