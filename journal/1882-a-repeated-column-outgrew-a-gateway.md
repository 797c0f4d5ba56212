# 1882: A repeated column outgrew a gateway

Case: `security.repeated_column_outgrows_gateway`.

**How it showed.** A review of [1851](1851-many-statements-outgrew-a-gateway.md) named one column of 1 MB 1,500 times in a select list. That took a gateway of 256 MiB past 900 MiB: in a scan, in a lookup and in a `UNION`.

**Cause.** The columns share one value until something copies them, and no copy had an interruption point between its columns. A scan's result was copied outside any supervision. Encoded rows were announced only from 64 MiB on, in each thread.

**Fix.** Filtering, taking, concatenating, encoding and picking columns have an interruption point for each megabyte that they copy. A result's repeated columns count towards its statement's memory.
A point query with very many columns runs under supervision.

**Tests.** The case's name, in `rows/src/batch.rs` and in the gateway's `limits.rs`.

**Cost.** A counter is raised for each column that is copied, also on the workers. It was not measured.
