# 2024: A review of six fixes

An independent review tried to break these with real processes. Kafka's broker and the schema registry were the stand-ins of `audit/cases`.

| Fix | Tried | Result |
| --- | --- | --- |
| [1755](1755-an-avro-long-lost-its-high-bits.md) | Numbers that are too large, as values, lengths, counts and indexes. The same bytes in a `fixed` and a decimal. Every prefix of a value of ten types. | Each malformed record went to the table of errors, and each sound one was stored. |
| [1870](1870-a-zero-in-avro-lost-its-places.md) | 17 `big-decimal`s, with negative and extreme scales, into six types of column | No value changed beyond the column's rounding. A zero with over 16,383 places is stored without them. |
| [1757](1757-copy-misread-backslashes.md), with [2022](2022-copy-took-a-stray-newline-for-a-row.md) | 1,500 random inputs of backslashes, markers, quotes and line breaks, compared with PostgreSQL 15 | Whatever both accepted gave the same rows. Freshet also refuses a header with an open quote, and is more lenient about the line break after `\.`. |
| [1759](1759-a-key-of-one-bit-was-refused.md) | 13 pairs of types for a key of bits | Domains were misjudged, which [2023](2023-domains-hid-a-keys-type.md) fixes. A `bit(3)` with leading zeros is refused as an `integer` key, with a problem in the status. |
| [1871](1871-inherited-rows-were-skipped.md) | Plain, unlogged and foreign children that come and go, a restart meanwhile, and a followed table that is itself a child | The table had PostgreSQL's rows, or the status named the problem. |
| [1467](1467-an-upgrade-trusted-a-stale-status.md) | Two builds that differ only in their newest format. Each of six nodes in turn was put back to the older one, 0.15 s before `freshet upgrade`. | It refused each time, and succeeded just after the last old node was replaced. An old gateway that was paused was not counted, as that page warns, and exited with a clear error when it woke. |
