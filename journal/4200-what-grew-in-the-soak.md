# 4200: What grew in the soak

**Found by** `audit/cases/soak.py`, in [3813](3813-what-grows-in-a-soak.md). A gateway went from 90 to 191 threads and from 95 to 241 MiB in 40 minutes, and the coordinators grew too.

**Method.** We ran the soak for 18 minutes with a sampling heap profiler in place of mimalloc. That blamed a sink's certificates and the answers to questions, which was wrong: a block that is reused from a thread's cache keeps
the stack of its first use. A second run, of ten minutes without forks, had those caches turned off.

| Node | What grew | Where it ends |
| --- | --- | --- |
| The gateway that ran queries | Its threads, to 123, each with up to 3.2 MB of cached blocks and a heap of its own. | At 512 threads. |
| Both gateways | The list of sealed epochs, by about 0.3 MiB a minute. | At 65,000 epochs, or about 20 MiB. |
| The leader | The keys that statements have written, to 4 MiB. | At 320,000 keys. |
| Both coordinators | Their threads, to 36, while live allocations stayed between 1 and 14 MiB. | At 32 blocking threads. |

Nothing else grew by over 0.4 MiB in a gateway during the second run.

**Cause.** A query of an append-only table reads up to 64 segments at once. Tokio starts a blocking thread whenever none is idle, and wakes the idle ones in turn. Under steady use none is idle for the 10 s after which it would end.

**Fix.** A directory store has threads of its own, 32 for reads and 32 for writes. They replace the limit that coordinators and workers had on all blocking threads.
That limit does not suit a gateway, where 128 steps of live queries may each hold a thread and wait. A semaphore lost too: a thread that has ended its task is not idle yet, so threads can outnumber the permits.

**That was not enough.** In 30 minutes the gateway kept to 53 threads, but went from 150 to 226 MiB. The other went from 59 to 103 MiB, of which 90% were huge pages. The coordinators rose from 40 to 120 MiB as their threads rose to 37.
So the store's threads now end after 50 ms of idleness, and a gateway uses no huge pages, each of which one lasting block can hold on to.
After ten minutes of a new run the gateways had 87 and 40 MiB, and the coordinators 46 and 37. Whether they level off is not known yet.

Both runs also met a fork that never got on. In the second, each `DROP` of an unrelated table sent it back to its checkpoint, 57 times in nine minutes. That is not mended here.

The two lists stay as they are. They are bounded, and [the limits](../docs/reference/limits.md) now give their sizes.

**Cost.** A gateway has at most 32 reads of a directory in flight. That was not measured on a slow file system. Nor was the CPU time of starting threads more often, or of small pages.

**Test.** `room.reads_multiply_threads`: 275 threads before, and 50 after.
