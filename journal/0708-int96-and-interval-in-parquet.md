# 0708: Parquet's INT96 and INTERVAL keep their values

**How it showed.** The `INT96` timestamp 9999-12-31 became 1816-03-29 (`parquet_int96_wraps`). An `INTERVAL` lost its years and months, and turned negative from 597 hours on (`parquet_interval_altered`).
Both happened over HTTP and in `freshet ingest`.

**Cause.** The `parquet` crate reads the first as nanoseconds in 64 bits, and only eight of the second's twelve bytes, as signed numbers.

**Fix.** `ParquetTypes` tells the crate to read `INT96` as microseconds and `INTERVAL` as plain bytes, which it then decodes itself. It does so at any depth, for both ways in.

**Tests.** The two tests with those names in `crates/formats/tests/it/parquet.rs`.

**Cost.** None.
