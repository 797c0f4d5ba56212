# 0717: A lookup's keys are bounded in bytes

**How it showed.** `WHERE name = '<250 kB>' AND n IN (4,096 values)` took a worker and a gateway to 1 GiB each (`lookup_fills_workers`).

**Cause.** Each made every combination of the values, and only their number was bounded.

**Fix.** If the combinations repeat over 1 MiB of the values, the rows are found by a scan.

**Tests.** `lookup_fills_workers` in `crates/rows/src/lookup/index.rs`.

**Cost.** Such a query scans its table.
