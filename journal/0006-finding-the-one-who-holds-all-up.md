# 0006: Finding the one who holds everybody up

**Problem.** Every epoch waits for every member, so the time to notice a bad one is most of p99. In a run of 1,000 workers,
results once stood still for 7 s. Its record shows that the cluster called itself healthy for five of them, and then put one
worker out. The log did not say why. It does now: each member that is given up is logged with its silence, its wait for the
store and its accusers.

We could not tell which it had been, so we listed the ways in which a member can send heartbeats and finish no epoch.

| it | was noticed after | now |
| --- | --- | --- |
| hears nothing from the leader | 3 s, when it dialed again | 1.25 s: *silence* counts in both directions |
| has an engine thread that is stuck | never: its speed was measured when a job ended | about 1 s, by the CPU time of the running job |
| can't read the store | 3 s | the same; see below for why it is not less |

## Shorter waits
The simulator's drills, whose time is the protocol's alone. Median and worst stall in seconds, over 8 seeds before and 16 after.

| fault | before | after | what changed |
| --- | --- | --- | --- |
| the leader is killed | 1.5, 1.7 | 0.2, 0.4 | a standby holds a connection to it, and takes over when that ends and a second is refused |
| the leader's link to a worker is cut | 1.1, 3.2 | 1.1, 1.5 | silence in both directions |
| the leader's store is slow | 1.6, 2.8 | 0.3, 3.2 | its successor tells it so, and it hangs up on its workers |
| a link between two workers is cut | 3.2, 3.4 | 1.8, 2.1 | the grace for a first contact follows the cluster's size |
| a worker is slow | 0.4, 3.9 | 0.4, 2.0 | one that is 3.5 times slower and holds epochs up goes after 0.8 s, not 3; but see below |
| the leader's connections keep breaking | 1.2, 2.4 | **1.9, 3.4** | worse; we did not find out why |

The heirs of a silent member now begin to load its vnodes after 0.4 s, as guests, while it is only suspected. That needed no new
mechanism, since guests are a cache. On 304 real workers, six that froze for good cost 1.85 s at worst, and a killed one 1.26 s.

That haste for a slow worker was partly taken back. On a crowded machine, under overload, it put out two healthy workers whose
threads had been unlucky, and each time seconds of work were replayed. It now applies to a process that is *stopped* most of the
time, as under a CPU quota. One that merely computes slowly gets its 3 s, unless it is twelve times slower.

## The cure that fed the disease
With 64 workers on the BI mix, checkpoints swamped a small store, and every read took 10 s. The rule was that a member who waits
3 s is cut off from the store, unless over a third wait too. As the queue drained, the last third were put out at once. Their heirs
then had to read their vnodes, and the last third of *those* were put out. Nine generations later 19 workers were left, and
results had stood still for over 40 s. No answer was wrong, and the simulator had never shown it: its store is slow by decree, not by load.

We had written that every rule should err towards acting. That holds only where acting is cheap whatever the cause. Now a member
is put out after 3 s only if those waiting are on one machine (or one in sixteen), and the store has not lately been slow for
many. Otherwise it takes 15 s, and one wave is followed by no second within that time.

## A failover's last second was the producer's
On 304 workers a standby took over in 76 ms, and results were still 1.4 s late. Batches in flight had got a 503, and had to be sent
again. A gateway now offers a *numbered* batch to the next leader by itself, since its number keeps it from applying twice, and
passes on only a success. In the full run a killed leader then cost 1.2 s at worst. That is one run each on other machines, so the
gain is not shown.
