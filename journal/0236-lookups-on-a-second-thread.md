# 0236: Lookups on a second thread

**Problem.** 20,000 lookups a second had a median of 2.3 ms and a p99 of 74 to 104 ms on an idle machine. A worker answered them between
two of the engine's jobs, and a question waits for every worker. Stages took up to 35 ms, and checkpoints 60 ms.

| option | outcome |
| --- | --- |
| Answer at the operators' interruption points | Not built. The state is borrowed there, several threads would have to meet, and a checkpoint has no such points. |
| A copy of each view, as of the last whole epoch, for a second thread | Not built. It doubles the memory and the writes of the largest views. |
| Shorter jobs | Not built. Each operator would need its own way to stop halfway. |
| **A lock on each table, and a second thread that reads through the journal** | Chosen. |

A lookup already took back the journal of later epochs. That works in the middle of an epoch too, so the reader needs only to keep the writer out
for a moment. Tables that can be looked up are opened for a few keys at a time. The engine shares a relation after its first lookup, and withdraws it before
anything that would need a refusal. Whatever the second thread can't answer goes to the engine, as before.

All runs below had 10M rows with 100,000 changes a second, and 1,000 or 2,000 subscribers. They ran on 8 cores that compilers also used, at a load average
of 44 to 92, so they can be compared only roughly.

| build | p99 over HTTP and over PostgreSQL's protocol, ms |
| --- | --- |
| `parking_lot`'s locks, and checkpoints take a read lock | 33 and 25; 28 and 41 |
| the standard locks with a turnstile (`df3cb5b`) | 17 and 15; 33 and 25; later 77 and 71, 57 and 50, 44 and 33 |
| one question in flight until 64 lookups wait (not kept) | 38 and 23 |
| the same, and about a millisecond between questions (not kept) | 23 and 29 |

The engine held a table for over 2 ms of CPU time only four times in 15 s. In the best run the second thread took 5 ms or more over a question 16 times in 15 s,
while threads that only slept overslept by as much 98 times. So what is left looks like waiting for a core, but no run on idle cores has confirmed that.

## Wrong guesses
- The first version (`264838b`) kept the lock while a checkpoint went through a table's journal. A checkpoint only reads, so it now shares the table.
- `parking_lot` was chosen for its fairness. But a waiter yields its core while it spins, which costs a whole time slice on a busy machine. The second thread took
  5 ms or more 200 to 234 times in 15 s.
- Fewer questions saved a few tenths of a core, and no latency that the noise would show.

**Price.** Opening any table takes a lock. The engine waits while a question is answered, so the second thread works at most half of the time. Rows that
have gone to disk are still read by the engine. At first every question went to all workers, so a lookup was as slow as the slowest of them.
It now goes to the owners of its keys, and for a view also to the one worker that keeps the views' errors. Lookups that share a question still wait for each other's owners.
