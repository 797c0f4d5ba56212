# 3311: The first release against cells and early epochs

Release builds ran in turn on an idle machine of 32 virtual cores, three times each, without a warm-up and with new seeds. [2900](2900-old-against-new-after-kernels-teams-and-steps.md) has the comparison before these.

## `ee39a249` against `1023c896`, which has heavy cells, packed facts and joins with logs

    workloads/courier/generate --seed 5201 --views-seed 5202 --events 4000000 --out a
    bench="freshet bench --spawn --workers 4 --rate max"
    $bench --workload a --oracle workloads/oracle --verify-views 40 --step 50000
    $bench --events 40M --seed 5203
    $bench --mix bi --events 8M --seed 5204 --verify-views 0

Forty of Courier's views and all of Tidewater's were checked in every run, and were right. The BI mix's were not checked.

| workload | commit | CPU µs an event | events a CPU-second | state B an event | written B an event | events a second | workers' peak GiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Courier | ee39a249 | 69.70 / 65.39 / 66.13 | 14,347 / 15,293 / 15,122 | 723 / 701 / 728 | 914 / 874 / 884 | 61,691 / 64,698 / 62,936 | 4.96 / 4.90 / 4.92 |
| Courier | 1023c896 | 36.04 / 36.03 / 35.41 | 27,744 / 27,752 / 28,241 | 490 / 474 / 523 | 363 / 340 / 336 | 117,983 / 115,586 / 120,040 | 3.30 / 3.34 / 3.37 |
| Tidewater | ee39a249 | 0.82 / 0.88 / 0.92 | 1,225,077 / 1,138,433 / 1,081,753 | 33 / 33 / 30 | 32 / 32 / 32 | 5,715,102 / 5,343,307 / 4,691,531 | 2.60 / 2.73 / 2.65 |
| Tidewater | 1023c896 | 0.85 / 0.89 / 0.86 | 1,170,138 / 1,119,538 / 1,159,319 | 33 / 36 / 35 | 30 / 30 / 30 | 5,505,849 / 5,225,342 / 5,749,604 | 2.70 / 2.70 / 2.60 |
| BI mix | ee39a249 | 8.02 / 8.09 / 8.13 | 124,741 / 123,644 / 122,994 | 379 / 377 / 382 | 252 / 250 / 250 | 596,559 / 599,910 / 585,353 | 5.58 / 5.41 / 5.77 |
| BI mix | 1023c896 | 8.69 / 8.96 / 8.24 | 115,021 / 111,566 / 121,411 | 333 / 379 / 338 | 185 / 187 / 187 | 547,274 / 507,561 / 591,012 | 4.55 / 4.76 / 4.73 |

By the medians, Courier takes 0.54 of the CPU time, where the target was 0.25, and its 490 bytes of state miss the target of 300. Tidewater takes 0.98, which is inside the old range, so the loss of 2900 is gone.
**The BI mix takes 1.07, and the ranges do not overlap.** Its target was 0.33.

Courier's cost still grows with its history. It did 43,000 to 52,000 events a CPU-second in the first tenth and 20,000 to 23,000 in the last. The first release did 21,000 to 34,000 and 10,000 to 12,000.

## `ee39a249` against `a2f92fa8`, which has early epochs and one-off queries that read less

[2860](2860-early-epochs-and-a-leaders-lease.md) and [2861](2861-one-off-queries-read-less.md) have the designs. Each measurement had eight cores, on which Freshet and its peer ran one after the other. The peer is PostgreSQL 15, or DuckDB 2.0.1 for `ingest`.
The three kinds of write ran side by side on one disk, and then the other three measurements did. Every answer was checked.

- `insert` and `insert-64` insert single rows with `pgbench -M prepared -T 5`, from 1 and 64 connections. `hot-row` updates one row from 64. The figure is the mean latency.
- `range` selects 100 of 10M rows by a range of the key, and `join` sums them by a column of a dimension of 100,000 rows. The figure is the best of three tries.
- `ingest` loads 10M rows of NDJSON into an append-only table.

| name | commit | Freshet ms | peer ms | ratio |
| --- | --- | --- | --- | --- |
| insert | ee39a249 | 106.18 / 105.05 / 105.67 | 0.42 / 0.38 / 0.38 | 254 / 279 / 280 |
| insert | a2f92fa8 | 8.98 / 10.15 / 8.33 | 0.45 / 0.55 / 0.44 | 20.1 / 18.6 / 19.1 |
| insert-64 | ee39a249 | 108.19 / 106.67 / 106.27 | 2.40 / 2.23 / 2.21 | 45.1 / 47.7 / 48.1 |
| insert-64 | a2f92fa8 | 26.24 / 30.97 / 25.50 | 2.46 / 3.01 / 2.11 | 10.7 / 10.3 / 12.1 |
| hot-row | ee39a249 | 6,728 / 6,700 / 6,693 | 23.94 / 22.45 / 23.19 | 281 / 298 / 289 |
| hot-row | a2f92fa8 | 518 / 676 / 496 | 27.03 / 36.17 / 26.98 | 19.2 / 18.7 / 18.4 |
| range | ee39a249 | 1,066 / 992 / 1,113 | 0.48 / 0.46 / 0.37 | 2,206 / 2,155 / 3,031 |
| range | a2f92fa8 | 140 / 148 / 153 | 0.46 / 0.69 / 0.55 | 306 / 215 / 277 |
| join | ee39a249 | 4,985 / 4,574 / 4,778 | 1,418 / 1,168 / 1,724 | 3.51 / 3.92 / 2.77 |
| join | a2f92fa8 | 1,727 / 2,119 / 1,998 | 1,242 / 1,252 / 1,821 | 1.39 / 1.69 / 1.10 |
| ingest | ee39a249 | 6,371 / 6,302 / 6,407 | 742 / 631 / 773 | 8.58 / 9.99 / 8.29 |
| ingest | a2f92fa8 | 1,442 / 1,448 / 1,436 | 746 / 819 / 755 | 1.93 / 1.77 / 1.90 |

The targets for the ratios were 25, 5, 20, 40, 0.5 and 2. So `insert`, `hot-row` and `ingest` meet theirs, and **`insert-64`, `range` and `join` miss**.

Courier, with `--seed 841 --views-seed 842`, did 18,841, 15,833 and 17,516 events a CPU-second on `a2f92fa8`, and 9,874, 12,491 and 14,600 on `ee39a249`.
