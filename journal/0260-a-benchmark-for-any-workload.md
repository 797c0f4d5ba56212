# 0260: A benchmark for any workload

**Problem.** Tidewater's few shapes cost 1.5M events a CPU-second and Courier's 1,200 varied views 19,000, and the benchmark could run only the first.
A loader at full speed also hid work: an epoch computes only the last change of a key, and one loader had merged 167 ticks of Courier's clock into 11.

**Input.** A workload is a folder of SQL and Parquet files, which each producer streams with a cursor of its own. Courier takes 15 bytes an event,
so ten minutes at 2M events a second are 18 GB. Each load machine can therefore be given only its own rows.

**Full speed.** The events go in steps, and a keyed table's next step is sent only when its last is acknowledged, so that the two are in different
epochs. Courier's step is one tick of its clock. The price is that a run takes at least an epoch for each step, and that small steps pay an epoch's
fixed cost often: 600,000 events in 100 steps did 5,400 events a CPU-second on the old plans (one run, on a busy machine), where a loader that merges had
reported 18,000 for 2M events. `--step 0` gives the plain peak. We did not build the alternative, a hint in the batch that tells the coordinator to begin a new epoch,
since the engine would then have a feature that only a benchmark uses.

**Checking.** The oracle is a separate program, with DuckDB behind it, and not DataFusion in the binary. It needs no special build, reads the facts from their
files, and can work out the answers on another machine while the run goes on. It answered 240 views over 20M events in 25 s on 8 cores.

**A wrong guess.** We took the object store for a neutral part of the set-up. In the first run on many machines, 12 workers needed 2 to 15 s to load the vnodes of
dead ones, and freshness reached a minute. SeaweedFS fetches a whole chunk for any range of it. With chunks of 1 MiB a small read of a new object took 9 to 20 ms, where it had
taken up to 128 ms, so `scripts/full-run` sets that.
