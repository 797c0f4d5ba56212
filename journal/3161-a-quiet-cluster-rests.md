# 3161: A quiet cluster rests

## The problem

An idle leader wrote an entry every 400 ms. That moved `now()`, showed standbys that it was alive, and showed the leader that it had no successor. Each standby read the store some 25 times a second to see it.

## The design

Much relies on epochs that keep coming: moves, backfills, the age of orphans, forks and every timeout. So none of that was changed. A cluster rests only after a minute in which nothing happened, and **anything at all wakes it**.

- The coordinator does not read the catalog. So each gateway says twice a second whether anything changes with the time, and the leader rests only if all agree. That covers live queries too, which the catalog does not know.
- The leader reads the next entry's name twice a second. It vouches for the newest epoch only up to the last such read, so a deposed leader can't make old rows look fresh. The full check takes four reads, and would alone cost $8 a month.
- A standby leaves the store alone while the leader tells it where the log ends. Only the log still decides who leads.
- A query does not wake the cluster, or a probe's `SELECT 1` would keep it awake. Its `now()` is the time that the leader has vouched for.

## What failed

A live query over `now()` first woke the cluster when it read its rows. By then its subscription had chosen an epoch, and it got a snapshot with an old time. It now does so before the epoch is chosen.

## Results

Two coordinators, four workers and a gateway held Courier's 1,200 views on MinIO, behind a proxy that counted the requests. The prices are S3's: $5 for a million writes or listings, and $0.40 for a million reads. Each figure is one run.

| $ a month | `ee39a249` | Now | The target |
| --- | --- | --- | --- |
| Idle, counted for ten minutes | 85 | 2.70 | 5 |
| Ten batches of one row a second, counted for a minute | 436 | 396 | 150 |

At ten rows a second, the segments cost $130, the entries $133, and the reads that check the log and follow it $90.

## Not built

Small batches do not go inside the log's entry. Ten entries a second cost $130 a month by themselves, so the aim of $150 also needs fewer entries, and then a lone write no longer reaches a screen in 20 ms.
