# 1910: One better report acquitted a slow worker

Case: `promises.slow_worker_is_relieved_late`.

**How it showed.** In [the fifth check](1852-the-fifth-check.md), a worker that was stopped for 8 ms in every 10 was relieved after more than 8 s, or never. Results took up to 2.9 s meanwhile.

**Cause.** We logged every report. On a machine that has other work, the limiter is often late and the peers lose time too, so that worker was about three times slower than they were, and single reports said 1.4 to 6 times.
- It had to be 2.6 times slower in every report for 3 s. Each lesser report began the wait again, even one that was due to a peer's bad moment.
- Its stops were measured by the lesser of two spins of 5 ms. A spin met no stop at all in up to half of the tries, while its jobs showed steadily that it was stopped for about 60% of the time.

**Fix.** While epochs wait for half a second, it is enough that a worker has been slow for half of 3 s. Time in which it was well counts three times against that, so a worker that is unlucky now and then is kept.
By this rule, a worker that is stopped for half of the time is slow too. A processor of half the speed still is not.

A spin takes 10 ms. Once two of the last four have met stops, the worker reports the time that its jobs have lost, up to the share of the worst of those spins. Waiting for a processor still does not count, and neither does waiting for a disk without stops.

**Tests.** `slow_worker_is_relieved_late_no_more_..` in `coordinator/src/steer/slow.rs` and in `worker/src/throttling.rs`. The tests that follow them have the workers that must be kept.

A first attempt kept the short spins, and let one good report acquit. It failed one of four runs of `slow_worker`, with the seed 7.
With the fix, P39 held with that seed and with 30517, 52711 and 68443, on three cores at load averages near 50. The worker was relieved after 3 to 5 s, and results took up to 1.99 s from 8 s in.
In one of those runs, results took 2.5 s before any fault. Three cores that have other work are barely enough for this scenario.

**Cost.** A worker whose jobs mostly wait, as for its disk, spins for 2% of its time in place of 1%. A worker that is stopped for half of the time now loses all its vnodes if epochs wait, where it used to lose some.

**Not changed.** A worker that gets no processor at all for about a second, while an epoch waits, is relieved for 5 s. The check saw that once in `skew`, and so did we before this fix, with three cores for two clusters.
