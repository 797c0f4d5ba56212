# 1884: New instances of each kind of attack

An independent review tried these against real processes on loopback, with limited tokens. Gateways had 256 MiB where memory mattered.

**What must stay hidden**

| What was tried | Result |
| --- | --- |
| A token that is made after a rename resumes under the old name | It read the view. Fixed in [1880](1880-a-new-token-read-under-a-former-name.md). |
| Timing a comparison on a hidden row's column | It told the value. Fixed in [1881](1881-a-querys-time-told-a-hidden-value.md), but [still open](1885-a-lookups-time-tells-a-hidden-key.md) for the columns of a key or an index. |
| `UPDATE` and `DELETE` with conditions, subqueries and joins that would fail on a hidden row, or count it; `INSERT .. SELECT`; deleting a hidden key and an absent one | No reply differed. A token without the right to read can't `UPDATE` or `DELETE` at all. |
| Subqueries that would fail on a hidden row, one of them with 90 joins ([1720](1720-rows-carry-the-errors-of-a-vast-subquery.md)) | No error. The policy is applied before the plan gets any row. |
| Sizes and statistics in the system catalog, and `EXPLAIN` | No value of a hidden row, or refused. |
| The nameless column of a Debezium table ([1750](1750-debeziums-keys-remember-their-spelling.md)), in over 20 ways: empty names, whole rows, aliases, positions, `NATURAL JOIN`, `ON CONFLICT`, live queries, filters, `COPY` | None showed it. |

**One small request ends a node**

| What was tried | Result |
| --- | --- |
| 50 statements that multiply one wide value: select lists, arrays, JSON, joins, series, aggregates, windows, grouping sets, recursion, patterns and templates | Three passed 900 MiB. Fixed in [1882](1882-a-repeated-column-outgrew-a-gateway.md). |
| 15 of those from four tokens on 48 connections, and five wide live queries, after that fix | At most 280 MiB. |
| 47 statements on a plain `numeric` of up to 32,767 digits: powers, logarithms, quotients, repeated squaring, sums, variances, series and arrays | Each was answered, refused or cancelled at its time limit, within 160 MiB. |
| Batches of up to 60 MB of `1e999`, also in arrays, and one number of 60 million digits | Stored or refused, within 218 MiB. |
| The decoders' fuzzer | No finding and no abort in 7 million inputs, within 512 MiB each. 30,000 were Parquet, 140,000 Arrow and 145,000 Avro. |

The bounds on a `numeric` in a binary parameter were only read. Long numbers in Avro and Parquet were left to the fuzzer.

**One client holds up all others**

| What was tried | Result |
| --- | --- |
| An `UPDATE` that is slow under its lock | Batches were refused. Fixed in [1883](1883-a-slow-update-held-up-producers.md). |
| Ten endless computations on a `numeric` | Each ended within 0.1 s of its time limit. |
