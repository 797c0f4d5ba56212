# 1852: The fifth check

A checker who had written none of the code repeated [the list of promises](../audit/promises/README.md) on `6a548241`, with the new seed 68443. At the first try, 26 of the 31 earlier scenarios of `check.py` passed, six of its seven new ones, and 64 of the audit's 65. No run that came to its end found a wrong answer or a lost row.
The runs shared six cores with each other and with two compilers, at load averages of 50 to 210 on 32 cores. All time limits were judged nevertheless. A timer beside them shows that the machine never stood still for a second.

## What failed

Each of these was repeated with the same build and seed, on three cores that it had mostly to itself. The stalls had six.

| Run | What happened | Afterwards |
| --- | --- | --- |
| `greedy_clients` | A gateway of 256 MiB took 472 MiB (P31). | [Fixed](1851-many-statements-outgrew-a-gateway.md). It passes with the fix. |
| `large_transactions` | The transaction of 1.2 GB had not arrived after 120 s (P12). The workers were still computing it, and the load was 210. | It passed, and that transaction took 23 s. |
| `big_epochs` | A subscriber waited 2.1 s for a message, where 2 s are allowed (P21). | It passed. |
| `overload` | After the flood, results took 2.9 s (P36). | It passed, with 0.9 s. |
| `slow_worker` | Results took 3.1 s before any fault, with two workers at 76 and 92% of their time, and 4.4 s beside the slow one (P36, P39). | **It failed twice more**, as told below. |
| `skew` | A worker lost all its vnodes though the scenario harms none, as one does that is starved of CPU time. The scenario took that for its move, and checked nothing (P45, P47). | It passed. |
| the audit's `flood` | It made steady progress, but did not end within its 150 s. | It passed. |
| the stalls `hot_edit` and `long_epochs` | The first could not send its rows in time. The second wants a worker to use 70% of a core, and it got 34%. | Both are gone, and that worker got 88%. A repetition in between did not start, since both were given the same ports. |

Load does not explain `slow_worker`. Alone on six cores, results took up to 0.6 s when calm, and a worker that stopped for 80 ms at a time was relieved at once. One that stopped for 8 ms in every 10 was relieved late, and results took 2.6 s from 8 s in.
On three cores it was not relieved at all. It lost 5% of the vnodes for skew, and results took up to 2.9 s. So [1522](1522-a-slow-workers-heirs-share-each-epoch.md) has not closed `slow_worker_is_relieved_late`. This check tried no fix.

When `flood` was cut off, producers were still sending batches again whose first answers they had not waited for. The judge knows only acknowledged batches, so it also reported five answers as wrong, and streams without their `end`.
The flooded view had up to eleven batches more than were acknowledged, and never fewer. The record can't show that those were the unanswered ones. A producer whose batch has been applied can get 429 for its repetitions, which means "not by this attempt", and some got their answer only after 100 s.

## The new scenarios

They are in `audit/promises/hardships.py`, and have the faults behind the fixes of pages 1400 to 1604 that no scenario had.

| Scenario | What it checks |
| --- | --- |
| `full_store` | A view fills the store's disk, nodes are harmed, and a `DROP` must give the room back (P2, P28, P40). |
| `sick_nodes` | A worker's threads are stuck one kind at a time, nodes can open or write no files, and a worker leaves while the store is away (P40, P42). |
| `greedy_clients` | The limits on a request, cancelling and `SET`; then three tokens' slow queries and a stranger's sockets beside the load (P52, P78, P86). |
| `broken_topics` | Topics drop unread records, are made anew, lose their end or keep a deposed leader, while gateways crash (P11). |
| `large_epochs` | Epochs of 60 MB pass a window on workers of 32 MiB that are harmed, beside rows of megabytes (P30, P32). |
| `housekeeping` | Late rows expire, a repeated backup copies only what is new, and a store without conditional creates is refused (P8, P73, P89). |
| `drivers` | psycopg, asyncpg and SQLAlchemy work through faults, in five time zones (P90). |

Five of them first failed for mistakes of their own. `broken_topics` cut a leader's log without a restart or an election, which no broker does, and gave its deposed leader records at wrong offsets.
`large_epochs` compared a `numeric` with an integer. The slow query of `greedy_clients` was refused for its memory. `full_store` waited for a refusal, where a full store leaves the outcome unknown.
`housekeeping` read a field that the status lacks, and expected a worker to refuse the store, which only a coordinator tests. They were not run against builds without the fixes.

## The README and the tutorials

A new user who was not root cloned the repository, ran the README's three commands, and followed both tutorials with their printed commands, the second in Chromium. All worked. The build took 47 minutes of CPU time.
The second tutorial now says that its identity provider prints warnings.

`scripts/test` installed numpy and pyarrow a second time, for cases that already run in the environment of `workloads/python`. It no longer does.
