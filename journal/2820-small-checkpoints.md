# 2820: Small checkpoints

## The problem

A paced Courier event of 46 bytes wrote 4,200 to the store over seven minutes, and 3,125 over four. The aim was a sixth of that.

## Where the limit is

We took one checkpoint of two workers out of a store of `ee39a249`: 23.3 MB of sections, rewrites included, which had been stored in 11.4 MB. Netted, they are 19.4 MB in 472,000 records of 4,856 tables and views.
A script packed them in each of these ways. The times are CPU milliseconds on a busy machine, from one run.

| Vnodes compressed together | Order | zstd 1, MB | zstd 3, MB (ms) | zstd 6, MB (ms) |
| ---: | --- | ---: | ---: | ---: |
| 1 | | 8.4 | 8.1 (134) | 7.7 (280) |
| 14 | by vnode | 7.6 | 7.2 (81) | 6.8 (206) |
| 64 | by vnode | 7.5 | 6.8 (81) | 6.5 (307) |
| 64 | by table | 7.6 | 6.8 (109) | 6.5 (311) |
| 64 | by table, with the bytes of equally long records transposed | 8.4 | 7.7 (107) | 7.4 (304) |
| 2,048 | by vnode | 7.5 | 6.6 (138) | 6.1 (368) |
| 2,048 | by table | 7.1 | 6.3 (123) | 5.8 (355) |

**We had expected five or six times from letting vnodes share a table, and it gains nothing at any size that a successor could read in part.** A record is mostly ids, times and floats, which come to 14 bytes in any order.
What repeats is one event's fields in dozens of tables, and a match costs nearly as much as such a field. Transposing loses those matches.
So no encoding that we tried gets below about half of the old bytes. The rest can come only from fewer changes: from cheaper plans, or from checkpoints that are further apart.

## The decision

- **A checkpoint nets its changes** (`state/src/netting.rs`). By itself that takes 17% off the sample before compression.
- **A link holds about 128 KiB of neighbouring vnodes, under zstd 3.** That is between the second and third rows. The engine still gives and takes one section for each vnode. Links of format 2 begin differently, and are still read.
- **The index names each link once.** Neighbours then have equal lists of numbers, and 2,048 vnodes take 80 KB beside 2 MB of changes. An index of only what is new would save those 4%, and make every reader and the collector follow a chain of indexes. It was not built.
- **Links are copied only if the state is over 128 times a checkpoint's changes.** Otherwise rewriting a chain at 128 links is cheaper. Paced Courier copied nothing in the checkpoints that we looked at. Without any copying, a large and quiet state would be rewritten for ever, as in [0120](0120-checkpoints-by-the-changes.md).
- **A chain may hold 1.25 to 3 times its size in waste**, as far as each successor then loads at most 48 MB. With two workers that changes little, and its gain with many was not measured.
- **A checkpoint waits until a replay would take half a second**, by the busiest member's time or by the epochs' latency, within 1 to 5 s. Workers that are over half busy get no longer interval than before.
- A part in a bucket is cut into objects of 32 MiB, so none comes near the 5 GB of one request.

## Measurements

    freshet bench --spawn --workload COURIER --workers 2 --rate 3500 --duration 240s --subscribers 20

Each is one run on four cores of a busy machine, with one seed. The bytes include the batches and the log. CPU times of these runs can't be compared, since the builds' profiles and the machine's load differed.

| Build | Bytes written for each event |
| --- | ---: |
| `ee39a249` | 3,125 |
| all of the above but the larger waste | 1,445 |
| all of it | 1,453 and 1,368 |

**That is 2.2 times less, and not six.** These builds had star joins and no kernels. Their workers were about half busy, so checkpoints stayed about 1 s apart.
In a profile, saving still took about a fifth of a worker's CPU time: 6% for zstd, 5% for reading through the recent changes, and 3% for trees of links, which have since become hash tables.

A kill of one of two workers after 232 s of the second run cost 5.4 s. The survivor read 123 MiB in 0.8 s, and its one thread applied them in 2.4 s, or about 145 MB of sections a second. Twenty views were right afterwards.
One hash probe for each record of 40 bytes would allow about 800 MB a second. We think that the gap is in making a million tiny shards, and did not profile it. The same kill was not run on `ee39a249`.

## What was not built

- **Saving less of the views' recent changes.** They are 22% of the sample when each table is compressed alone. Any view can be resumed from any epoch of the last minute, also after a crash, so the promise needs all of them. A chain of their own would spare their rewrites, but lose their matches with the views' rows.
- **Replaying several epochs as one.** It would be about three times cheaper, but subscribers could not resume from within them.

## Netting where nothing cancels

On the BI mix, saves take about twice the CPU time that they did without netting. The commit "state: copy the journal of a table that only grew, without netting it" spared such tables.
In one run of 1M events that took the saves from 4.0 to 3.6 CPU-seconds, and the whole run by only 1%, so it was reverted. Most of the cost is elsewhere.

## Open questions

- The interval is the only large lever left, and it is bound by the replay, in which every member computes everything again. A team whose twin is sound could wait 10 s. So could any team, if survivors kept what they had sent and only the lost vnodes were replayed, on all their successors at once.
- Nothing was measured at 160,000 events a second.
- `CHAIN_EPOCHS_MAX` counts age in epochs, so very short epochs have lean chains rewritten sooner than they need be.
