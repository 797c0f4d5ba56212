# 1406: One runaway costs no neighbour

Cases: `workers.runaway_stops_slow_neighbour`, which is fixed, and `workers.two_runaways_stop_slow_neighbour`, `workers.culprits_one_by_one` and `workers.chance_deaths_stop_wide_view`, which are known issues.

**How it showed.** A view that needed 70% of `--view-cpu-limit` was stopped, because a runaway had been found in the same epoch.

**Cause.** The first stop in an epoch halved the limit for all other views, so that several runaways would not each hold up the pool for the whole of it.

**Fix.** The first stop lowers no limit. The second halves it, and the third halves it again. Five runaways still take three times the limit in all, and each further one takes half as long as it did.

**Tests.** `runaway_stops_slow_neighbour`, in `dataflow/src/blame/mod.rs`. The test of the lower limit beside it now has two stops, where it had one.

**Cost.** Two or three runaways in one epoch delay the others by a second more. After three, a view is stopped for a quarter of the limit, where it was for half.

## Why the others stay open

**Many runaways in one epoch.** A view that is inside one call of a function looks the same whether that call ends just before the limit or never. So telling *n* such views from sound ones takes *n* times the limit in CPU time, and a worker may have one thread.
The pool's other views can't pass the epoch before each of these has finished it or been stopped. Any bound on their wait must therefore stop some sound view, and the rule above only chooses between the two.
A view that could fall behind alone within its pool would end that. Today that takes [a pool of its own](../docs/how-to/pools.md).

**Chance deaths.** A worker that is killed whenever it passes some size looks the same whether the killer will give up after ten times or never. `trial_keeps_killing_workers` demands a stop for the second, and `chance_deaths_stop_wide_view` forbids one for the first.
No count of deaths is right for both. Asking the kernel whether it was short of memory would miss a killer such as `systemd-oomd`. We built neither. Since [1400](1400-a-stop-keeps-the-views-state.md) the wrong guess costs a `RESUME`, and no rows.
