# 2045: An attack on four fixes

An independent review tried these against real processes on loopback.

| Fix | What was tried | Result |
| --- | --- | --- |
| 1723, answers | 3,629 random expressions with letters that have odd cases, ranges, named and negated classes, and lazy and `{1,1}` quantifiers | `regexp_match` and `regexp_replace` agreed with PostgreSQL 15 on all. |
| 1723, limits | 16 huge expressions that ignore case, under a time limit of 1 s, and 12 from 256 connections at once | Each single one ended within 2 s. Three of the crowds outgrew the gateway, which [2043](2043-a-patterns-syntax-tree-outgrew-a-gateway.md) fixed. |
| 1880 | 16 histories of renames, replacements, truncations, reused names, tokens that were made again, undone scripts and a restart | One leaked, which [2044](2044-undone-renames-left-the-name-between.md) fixed. |
| 1881 | Reading each path on which a condition meets a row | Three leaked, which [2041](2041-three-more-ways-to-time-a-hidden-value.md) fixed. |
| 1882 | 31 statements that repeat a column of 1 MB, most of them 1,500 times: sorts, joins, windows, writes, live queries, cursors and `COPY` | A gateway of 256 MiB took at most 155 MiB. |
| 1886 | Six limited tokens added to one counter at once, with attempts of 0.1 to 3.2 s | All were answered within 18 s, and the counter was their sum. |

The decoders' fuzzer ran 12.5 million inputs from the seed 77120400000, with no abort, no panic and no input over its limit on memory. 70,000 were Parquet, 284,000 Arrow and 324,000 Avro.
Its 13 threads had a low priority on one busy core, and four inputs passed its limit of 20 s on the clock. Run alone, each of those took under 3 s.
