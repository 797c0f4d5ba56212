# 1754: A review of the sources and loaders

An independent review looked for rows that are skipped or altered in silence. Its scripts are not in the repository.

| What | How it was tried | Result |
| --- | --- | --- |
| Apache Kafka's own broker | Maven was asked once for `org.apache.kafka:kafka_2.13`. | No Maven repository could be reached, so **that broker has still not been tried**. The client was only read again, which found nothing. |
| [The check of Debezium's keys](1580-declared-places-merged-debeziums-keys.md) | Other spellings, zones, nanoseconds in strings, and keys that lack a column | Rows were lost, which [1750](1750-debeziums-keys-remember-their-spelling.md) fixes. |
| The same check for PostgreSQL | Texts and bit strings in other types | Rows were lost, which [1751](1751-more-of-postgresqls-keys-merged.md) fixes. |
| Debezium's values and updates | Events that were written by hand, after Debezium's source code | [1752](1752-more-of-debeziums-placeholders.md) and [1753](1753-an-update-left-its-old-key.md) fix what was found. |
| Avro | 46 records that were cut short, out of range or of another type than their columns | None was skipped. A malformed `long` of over 64 bits was read without its highest bits, which [1755](1755-an-avro-long-lost-its-high-bits.md) fixes. |
| Arrow and Parquet | 100 pairs of a value and a column's type, as Arrow, as Parquet and through `freshet ingest` | All three ways agreed, and each value was refused or fitted to its column. |
| `COPY` | About 18,000 random inputs of text and CSV, compared with PostgreSQL 15 | With whole lines and no `\.`, all rows that both accepted were equal. Freshet also accepts lines that end in LF here and CRLF there, and a NUL. Neither alters a row: a CRLF is read as a line break wherever it stands, and the NUL is stored. [1757](1757-copy-misread-backslashes.md) fixes the differences in a last backslash and in `\.`. |
| [Line breaks in CSV](1581-harmless-line-breaks-were-refused.md), and PostgreSQL's stream | They were only read. | Nothing was found. |

The nanoseconds of a timestamp were cut off in Arrow, Parquet and plain Avro, and rounded in a text, which [1756](1756-nanoseconds-were-cut-or-rounded.md) fixes.
