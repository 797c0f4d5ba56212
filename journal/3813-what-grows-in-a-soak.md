# 3813: What grows in a soak

A review saw a gateway grow from 38 to 67 MB over 355 rounds of creating, following and dropping a view.

**One leak was found, by reading.** A gateway kept the placement and the inquiries' bookkeeping of every team that it had ever heard of, and each fork is a new team. It now forgets those of a team that the status no longer lists. The test is `a_closed_fork_is_forgotten`.

**That loop itself levels off.** With mimalloc told to give memory back at once, the gateway had 49 MiB after 1,400 rounds, and 51 after 4,600. Creating and dropping 30,000 views in bulk left it at 36.
The worker went on growing by about 5 KB a round. Its heap had more and more links of checkpoint chains, which end at 80 for each vnode.

**The soak does not pass yet.** `audit/cases/soak.py` runs DDL, forks and faults under a steady load. After 30 minutes the workers, the state, the segments and the log had levelled off. The gateways and the standby had not:
the gateway that only serves subscribers gained 0.8 MiB a minute. Two bounded lists were still filling then, the gateway's 65,000 epochs and the catalog's 10,000 dropped views. Whether they explain all of it is not known.
By 35 minutes that gateway had slowed to half the rate. The one that also runs queries went from 91 to 227 MiB, in step with its threads, which went from 86 to 191. In an earlier run nearly all of those were Tokio's,
which read a directory store. Each keeps a cache of the allocator, so a limit on them is the next thing to try. At the end, after 40 minutes, only this gateway failed the soak.
