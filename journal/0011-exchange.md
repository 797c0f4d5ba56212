# 0011: The exchange has a reserve for each level, loans for bursts, and a grid

**Problem.** Every level of every epoch is an all-to-all shuffle, mostly of little or nothing. It must cost few messages,
keep a receiver's memory bounded whatever the number of senders, and never deadlock with relays and several open epochs.

All figures are from the in-memory cluster of the exchange's tests, on a shared machine. Counts are exact. A *delay* is
one trip over the network, with everyone at the same pace.

## Hops
One level. Time is that of the state machines and the harness for one worker, over three runs; a real frame also costs
two system calls. The last column is bytes on the wire over payload bytes, with 200 bytes for each pair.

| workers | hops | frames | microseconds a worker | bytes |
| --- | --- | --- | --- | --- |
| 16 | 1 / 2 / 3 | 240 / 96 / 78 | 12-21 / 7-8 / 5-7 | 1.05 / 1.65 / 1.92 |
| 32 | 1 / 2 / 3 | 992 / 300 / 224 | 37-58 / 8-13 / 7-10 | 1.05 / 1.74 / 2.11 |
| 100 | 1 / 2 / 3 | 9,900 / 1,800 / 1,100 | 170-216 / 32-37 / 19-22 | 1.05 / 1.86 / 2.43 |
| 300 | 1 / 2 / 3 | 89,700 / 9,804 / 5,142 | 738-865 / 80-84 / 48-51 | 1.06 / 1.94 / 2.63 |
| 1,000 | 1 / 2 / 3 | 999,000 / 61,256 / 27,000 | 2,929-4,441 / 120-130 / 69-75 | 1.06 / 2.00 / 2.78 |

A hop costs a delay and most of another copy of the data, so we take the fewest that keep a worker under about 40 peers:
direct up to 32 members, two hops up to 400, then three. Those two limits are a judgement from this table, not from a
real network, on which it proved too many: [0013](0013-hubs.md) keeps the grid for heavy traffic only. An empty frame is
7 bytes while epoch numbers are small.

A relay holds what it has for the next hop until its own barrier is ready, so data adds no frames. It lets go earlier only
when it has a full frame, or when a sender is short of the credit that those bytes occupy.

## Credits
64 workers, four open epochs of two levels, default budget. *Even* is 2 kB for each pair. *Hot* is 1 MB from everyone to
one worker. Each cell is delays, then frames.

| credit | even, direct | even, two hops | hot, direct | hot, two hops |
| --- | --- | --- | --- | --- |
| reserves only | 2; 32,256 | 4; 7,168 | 11; 32,823 | **77**; 11,137 |
| loans only | **12; 112,896** | **18; 25,984** | 10; 33,579 | 16; 8,722 |
| both (chosen) | 2; 32,256 | 4; 7,168 | 10; 33,320 | 16; 8,713 |

Without reserves every level asks first, which more than triples the frames. Without loans a burst crawls through a
relay. We expected loans to matter on direct routes too, and they hardly do: the epoch that the engine is waiting for is
granted whole, outside the budget, and later ones could not run yet anyway.

One window for all levels of a link would use the budget better. We rejected it on paper: later epochs of level 1 can fill
it while the oldest epoch needs it for level 2. With a channel for each level, epochs in order on each, and pieces that
can be cut anywhere, one byte of credit makes progress, and the tests run with exactly that.

## The price
- The number of levels is not known in advance, so all 256 have a reserve. The first eight get two thirds of the total; a
  dataflow deeper than that asks for credit sooner.
- The reserves are the credit that senders start with, so all members must agree on their size.
- The budget counts payload bytes. A piece is a slice of the frame that brought it, and keeps that frame allocated.
- Relays do not combine partial aggregates: payloads are opaque to them.
