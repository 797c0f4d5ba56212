# 0160: An audit that always answers, and faults below the process

## The hang

**Problem.** Now and then (twice in about fifteen whole audits) a scenario gave no verdict: the audit's process stayed alive after it had ended its cluster.
Until the cause was known, such a run could have hidden a fault of Freshet's.

**How it was found.** A scenario of five seconds, with 60 or 200 more PostgreSQL subscribers and a thread that lists the tasks ten
seconds after the end, hung once in 36 runs. Three tasks were left, all PostgreSQL subscribers, all marked as cancelled, and all
redialling a gateway that was gone. `asyncio.run` was waiting for them.

**Cause.** Python 3.11's `asyncio.wait_for` returns the result and forgets a cancellation when both come in one turn of the loop.
The HTTP subscribers could not outlive their closed session, but these had none. Against a server that sends all the time, 33 of
200 cancelled readers lived on with `wait_for`, and none of 200 with `asyncio.timeout`. Freshet had no part in it.

The earlier hangs left no stack, so that they had this cause is an inference: it is the one that fits "after the cluster ended,
before judging". Their two seeds pass. So that the next one needs no inference, each scenario is now a process with a deadline,
and "no verdict" is a failure that comes with a stack.

## Clocks, disks and pairs of nodes

Killing a process leaves the kernel's cache, so a missing `fsync` would pass; all nodes had one clock; and a relay could not tell
who was dialling it.

| option | for | against |
| --- | --- | --- |
| virtual machines | real | not in one command, nor without root |
| FUSE, time and network namespaces | any program | three mechanisms, privileges, and time namespaces don't move the wall clock |
| a preloaded library | 80 lines, no root | only calls that go through libc |

We built only the library. It notes which names and contents each `fsync` covered, and a "power cut" deletes or empties all else
in the store. It does not bring back deleted files, or keep half of an unsynced one.

## What the new faults found

We expected the power cuts, the clocks and two nodes of one name to break something. They did not, and neither did overlapping
faults drawn at random. The findings ([verification](../docs/explanation/verification.md)) came from plainer gaps:

- The old overload scenarios paused the workers, and so never saw a single 429. The counts printed after each run showed that.
  With workers that are merely too busy, acknowledgements were up to 26 s ahead. With 200 producers that passed, since all of them
  together held only eight seconds of work; it took 600.
- The bucket always gave a listing in one piece.
- Objects were damaged, but none was missing, and the log was left alone.

A stall of 126 s was the shared machine being suspended: the coordinator's own monotonic timer had seen 49 s where the wall clock
saw 155. The audit now says when its clock jumped, and judges such a run like any other.

## In `scripts/test`

Nine scenarios that judge no speeds, and whose faults do not wait for a particular request of a short phase. Together they took
101 s and 400 CPU-seconds on a shared machine with a load of 85 on 32 cores.
