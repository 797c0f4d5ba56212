# 0043: A join spreads a hot key without another shuffle

**Problem.** With 30% of the facts on one key, one of 8 workers does 3.3 times the mean work of the join. An aggregate
can shrink its input before the shuffle, but a join yields a row for each fact.

**Options.**
1. Replicate small tables. Nothing at `CREATE` says which are small, and the hot key may be one of two million trucks.
2. Send the right side home first, and have the home forward hot keys to all. It is simple, but adds a level to every
   join, hot key or not, and each level is a barrier in every epoch's freshness. Not built.
3. Replicate single keys, switching over while epochs are in flight.

**Decision.** The third (`join/hot.rs`). A join is linear in its facts, so a hot key gets a second join beside the first:
facts dealt over 256 vnodes, and the dimension's rows on every worker. Nothing moves, and the two outputs add up. The
difficulty is that senders run ahead of receivers and can't all switch in one epoch. But counts commute. Each sender
mirrors the dimension's changes from whenever it hears; `BEGUN_EPOCHS_MAX` epochs later all do; and what the replicas
lack is then a constant, which the home sends once.

A join without keys uses the same second join from the start.

Pings joined with trucks, 30% on one truck: 8 members, 100 epochs of 100,000 events, alternately, on a shared machine.
Answers were equal.

| | busiest over mean CPU, in the join's level | CPU s there |
| --- | --- | --- |
| every key at home | 3.15, 3.27, 3.50 | 2.9, 3.8, 3.6 |
| hot keys spread | 1.16, 1.21, 1.21 | 3.6, 2.4, 2.9 |

**Price.** The switch takes about eight epochs, and that is most of the imbalance left: over only 60 epochs it was 1.34.
A key stays hot for good, up to 4,096 a join, since its facts can't be gathered again. A full join is never spread, nor
is the right side of an outer join, nor a key that is large on both sides. The engine's contract now bounds the epochs
in flight.

**A wrong guess.** The 256 vnodes were every sixteenth. Straws don't care, but a benchmark that deals vnodes in turn gave
all of them to one member (3.92 of 4). They are now consecutive.

[0112](0112-cost-of-the-bi-mix.md) deals the rows of hot keys over all vnodes.
