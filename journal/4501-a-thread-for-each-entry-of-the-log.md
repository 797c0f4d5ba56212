# 4501: A thread for each entry of the log

**Found by.** Profiles of the slow runs of [4500](4500-cases-that-failed-on-slow-cores.md), and of the promise check on a crowded machine.

**How it showed.** For minutes on end, everything on the machine took twenty times as long. An entry of the log took seconds to write, even to a store in memory. Nodes gave up on one another, and requests got status 503. No answer was wrong.

**Cause.** Since [4200](4200-what-grew-in-the-soak.md), a directory's threads ended after 50 ms of idleness, which is less than an epoch. So nearly every request to the store started a thread and ended it. Both take a lock that the whole kernel shares, and a virtual machine whose host is busy may be stopped while it holds that. About half of a profile of eight cores went to starting and ending threads, and to waiting for that lock. The slower the nodes got, the more of their requests were 50 ms apart.

**Fix.** The threads end after a second.

| Method | Before | After |
| --- | --- | --- |
| A coordinator's CPU time for 40 s of single rows, in two clusters of each build at once on busy cores | 2.8 and 3.1 s | 1.5 and 1.5 s |
| The threads that a coordinator used in 10 s of such rows, in three runs with only this limit changed | 148 to 378 | 10 to 15 |
| The group `ci`, with 16 cases at once on eight shared cores, in one run each. The other load on the machine differed. | 24 minutes, and about 40 failed | 11 minutes, and one failed |

**Wrong guesses.** We first blamed the disk, the sharing of the cores, and then the host alone.

**Cost.** A node that makes over 32 requests a second can keep all 32 threads of a pool, with their memory.

**Test.** `occasional_requests_do_not_each_start_a_thread`, in `store/src/file_threads.rs`.
