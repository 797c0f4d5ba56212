# 2242: A review of 2020 to 2023

A reviewer who had not written these fixes tried to break them with real processes, by scripts that are not in the repository. Kafka was the stand-in of `audit/cases`.

| What | How it was tried | Result |
| --- | --- | --- |
| Debezium's units | Dates from 1422 to 9999, times of 1960 and 1990, placeholders, infinities, and a doubtful time in a key and in the `before` of an update and of a delete | Only a tombstone went wrong, which [2240](2240-debeziums-tombstones-were-skipped.md) fixes. Infinities go to the table of errors, as before. So does an update with a doubtful time, and the row keeps its earlier values. |
| The proof in 2020 | By reading | It holds for a reader that has only the topic and the table's definition. |
| TypeScript's `send` | 300 calls at once, with ignored fields, values that can't be sent and bad rows. Then 260 more, while gateways and the worker were killed every 1.2 s | The 300 kept their order. Each acknowledged row was there once, and no refused one was. The request for the columns is answered without a worker. |
| The sign of zero | As a value of 16 types, as a parameter, and in 195 changes under nine views and five live queries with floats as keys | The subscriber's rows always equalled those of a `SELECT`. A `boolean` takes the number `0`, but not `-0`. |
| `COPY` | 2,937 random inputs of line breaks, quotes, backslashes and `\.`, in text and CSV, sent a byte at a time, here and to PostgreSQL 15 | Whenever both took an input, the rows were the same. Freshet also refuses a last lone backslash, a `\.` inside a line, data after the marker, and a header with an open quote. It also takes a marker that ends in another way than the rows. |
| Domains | Nested domains and arrays over `bit(1)`, `int`, `numeric` and `char(3)`, and a `name` | The keys were right. One array kept its padding, which [2241](2241-nested-domains-kept-their-padding.md) fixes. |
