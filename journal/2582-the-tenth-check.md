# 2582: The tenth check, and a full store that stays full

This check ran on `a982b663`, after the reviews of journals 2610 to 2690 and their fixes. No run found a wrong answer, a lost or doubled row, or a message out of order.

## The runs

Each ran once, on one machine of 32 cores that they shared, with an optimized build of `a982b663` without link-time optimization. `check.py` does not judge its limits of 2 s and 5 s above a load of 30, which six scenarios reached.

| Checker | Result |
| --- | --- |
| `check.py --seed 70108` | 42 of 43 scenarios passed. **In `full_store`, a `DROP` gave no room back within 150 s.** |
| the outside checker's `chaos`, on Courier's 1,200 views at 10,000 events a second | It passed. Results took at most 2.4 s, after every node was killed. |
| its upgrade from the first release, on the same views | All 1,200 were right. |
| the 234 cases of the outside review | None stood. Five of them ran in their [rewritten form](../audit/cases). |
| its 21 attacks and stalls, and 14 PostgreSQL tools | All passed. |

## A DROP that freed nothing

`full_store` fills a directory store of 160 MiB with one view, harms nodes, drops the view, and gives the room 150 s to come back. With seed 70108 it did not, and 1 MiB was free at the end. Batches were refused, and no acknowledged row was lost.

We suspected the new leases of backups, which the collector now lists, and the new proof at a join. Both guesses were wrong. We ran the scenario 14 more times on each build with that seed, to learn whose fault it is:

| Build | Passed | The longest wait for room in those | Failed |
| --- | --- | --- | --- |
| `a982b663` | 14 | 155 s after the `DROP`, which includes a pause of up to 10 s before the limit begins | 0, beside the first run |
| `ee39a249` | 13 | 142 s | 1, in the same way |

The usual wait is about 25 s. Both failures had 0 MiB free when batches were first refused, where most runs have about 10. In the one whose logs were kept, a worker then got the file system's own `ENOSPC`, and later had its checkpoints refused.
So we think that three workers, each within its share, together took the reserve that [a sweep](1461-a-full-store-is-swept.md) needs. That is not confirmed. **It is not mended**, and is a known issue. Smaller checkpoints will replace the code that divides that room.

## The outside review's cases

229 of the 234 ran unchanged, and none of those stood. Five can't pass as they are written, and their copies in `audit/cases` do:

- `pg_unlogged_partition` and `pg_partition_with_own_identity` create a table that can't be followed, which is now refused.
- `pg_bad_table_starves_a_copy` counts the rows of a table during its first copy, which is now the error 55000.
- `avro_registry_away` and `avro_record_outgrows_memory` have a registry that can't parse `?subject=`.

## What the fixes cost

`ee39a249` and `2f8cc8bc`, which has the fixes but not their reviews, took turns on an otherwise idle machine of 32 cores, with release builds. Forty of Courier's views and all of Tidewater's were right in every run.

    workloads/courier/generate --seed 7311 --views-seed 93 --events 2000000 --out a
    freshet bench --spawn --workload a --oracle workloads/oracle --verify-views 40 --rate max --step 50000
    freshet bench --spawn --rate max --events 40M --seed 7312

| CPU µs an event | `ee39a249` | `2f8cc8bc` |
| --- | --- | --- |
| Courier | 68.7, 56.5, 56.3 | 59.8, 59.8, 58.9 |
| Tidewater | 0.84, 0.97, 0.89 | 0.85, 0.88, 0.89 |

Courier's median is 6% higher, which is within the old build's own range. If it is real, the suspect is that subtracting two times can now fail, which lengthens 53 plans ([2670](2670-review-of-infinite-times-zones-and-parameters.md)).

## The eighth check, on the first release

Each ran once on each commit that has a result. Only [the fix of the drain](2205-a-drain-was-lost-with-a-connection.md) and [a correction of the fuzzer](2204-the-fuzzer-broke-its-own-rule.md) lie between the two, and no node's code has changed since.
A *crowded* run shared 32 cores with others, at a load of up to 131, and `check.py` then does not judge its limits of 2 s and 5 s. It missed several of those.

| Checker | `696b0915` | `4cf69a98` |
| --- | --- | --- |
| `check.py` | 37 of 38 scenarios passed. **In `mayhem`, a worker did not leave.** | Crowded: 37 of 38 passed, `mayhem` among them. **In `large_transactions`, results [stood still](2206-slow-workers-restart-a-large-epoch.md).** |
| the audit | All 65 scenarios passed. 2,670,612 answers were compared. | Crowded: all 65 passed. |
| the outside checker's eight scenarios, on Tidewater's 1,200 views | | All passed. |
| its `slow`, `rebalance`, `crash` and `overload`, on Courier's 1,200 views at 10,000 events a second | | All passed, and no view was stopped. |
| its `chaos`, on the same | It passed. Results took at most 2.2 s. | It passed. Results took at most 2.5 s. |
| that at 5,000 a second, with 64 MiB for each worker | It passed. | It passed with seed 11743. Seed 74219 [failed earlier](2207-the-sixth-check.md), as `small_worker_falls_behind`, and was not tried again. |
| the 234 cases of the outside review | Crowded: only `culprits_one_by_one` stood. | The same. |
| its 21 attacks and stalls, and 14 PostgreSQL tools | | All passed. |
| the fuzzer's `queries`, from seed 93,011,000 | Of 154,065 queries, **two differed**. The fuzzer had put an overflow where SQL does not say whether it is computed. | |
| the simulator with `--mixed` | 10,000 seeds from 9,400,000 passed. | 10,000 from 9,500,000 passed. |
| the README and the tutorials, from a fresh clone and not as root | All worked. | All worked, without the build. |

The cluster tests ran again and again on the way to these commits, nearly always beside other load. They failed twice, once for [a wrong test](2200-a-test-took-a-true-status-for-a-failure.md) and once for [a bug](2201-a-command-died-of-a-segmentation-fault-as-it-exited.md). They then passed nine times in a row before this page was written.

### The seventh check

It was of `e426007a` with seed 90127, on a crowded machine, and found no wrong answer. All 38 scenarios of `check.py` passed, and so did the outside checker's eight on Tidewater's 1,200 views, and four of its six runs on Courier.
**The other two missed the limit on freshness**, and three scenarios of `check.py` missed time limits that it did not judge under that load. [Journal 2141](2141-the-seventh-check.md) has each.
Reading the documents beside the promises found ten more known issues ([2140](2140-ten-caveats-that-are-bugs.md)), and trying three suspicions found three more ([2281](2281-three-suspicions-are-bugs.md)).

### Earlier checks and reviews

[Journal 2207](2207-the-sixth-check.md) has the sixth check. [Journal 1852](1852-the-fifth-check.md) has the fifth check, which found a breach of P31 and one of P39. Both have been fixed. [Journal 1850](1850-earlier-checks-and-reviews.md) has the four before it with all their failures, and the reviews that tried to break the fixes.
A later review tried new instances of each kind of hang. No node died, eight trials found bugs, and [journal 1833](1833-new-instances-of-each-kind-of-hang.md) has each with its outcome.
Another tried new ways to learn a hidden value, to end a node and to hold up other clients. It found four bugs, and [journal 1884](1884-new-instances-of-each-kind-of-attack.md) has each trial.
Another tried new instances of each kind of loss while nodes failed, and [journal 1872](1872-a-review-of-new-losses.md) has what it found.
Another tried new ways to give a reader wrong rows, false messages or changed values, with policies among them. It found four bugs, which [journal 1820](1820-new-instances-of-wrong-rows-and-false-messages.md) lists with what held.
