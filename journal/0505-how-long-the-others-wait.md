# 0505: How long the other views wait for a costly one

Cases: `workers.replay_holds_up_all`, `workers.culprits_one_by_one`.

**How it showed.** An unrelated view waited 28 s for the replay of one edited row through a costly view, and 16 s for five views that spun on the same row.

**Cause.** A replayed row earned 100 µs like a row of input, although admission can limit input and can't limit a replay. And each runaway got the whole limit.

**Fix.** After its first 4 s, a replay earns 12 µs a row and 20 ns a byte. That applies only to work for at most eight views, all of which can be built again.
The runaways after an epoch's first already got half of the limit ([0225](0225-new-attacks-on-the-limits.md)), which makes 6 s for five. A view over a table with a retention now always keeps the whole limit.

**Tests.** `blame::replay_holds_up_all` and `blame::tests::culprits_one_by_one` in `dataflow`.

**Cost.** A view that takes between 12 and 100 µs a row is now stopped by an edit that keeps it busy for more than 4 s.

**What remains.** Each further runaway in one epoch adds a second, or two if it reads a table with a retention. One allowance for all of them would bound that, but would stop harmless views
that take a fraction of a second. A cheap view, or one with a retention, still makes the others wait for as long as its replay takes.
