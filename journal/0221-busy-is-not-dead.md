# 0221: A busy worker is not dead, and survivors have limits

**Problem.** A worker framed a stage's whole output in one turn of the loop that also sends its heartbeats. With 3.1 GB to send, seven
heirs in turn were given up as crashed, and the epoch had not finished after 140 s. The receiver had the same flaw: it joined the frames
into payloads on that thread.

| option | outcome |
| --- | --- |
| A thread and a connection only for heartbeats | Not built. It would vouch for a worker whose loop is stuck, and its peers would still get no answer to their pings. |
| A longer timeout | Not built. Every real crash would cost that much more. |
| **Bound each turn of the loop** | Chosen. A turn frames 2 MiB, and payloads are joined on the engine's thread. |

In the experiment that found the flaw, framing 2 MB a turn finished the same epoch in 30 s, and nobody was given up.

With this change, three workers exchanged a result of 1 GB on a heavily loaded machine in 7 s, and none was given up.

A stage's output is still complete in memory before any of it is sent. If that does not fit, its view is [stopped](0220-a-way-past-every-epoch.md).

## Many deaths at once

The first closed connection began a new generation, whose heirs might be the next to die. Now a second loss makes the leader wait
until there has been none for 100 ms, and for a second at most. A single crash does not wait.

Survivors must load all state that is not in sorted runs, and can flush it only at checkpoints. So the leader remembers how much
that is, and gives it to no set of workers with less than four fifths of it as their budget. It waits for more workers instead, and
says so. Handing it over anyway would get the survivors killed, and then innocent views would be stopped for that. One survivor of
five took over 120 MB with a budget of 64 MiB, unharmed, when most of it had been flushed.

A leader that took over after the deaths does not know the figure, and hands the state over.
