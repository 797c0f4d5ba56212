# 3510: Two spellings of one destination

## Found by
The review of f4be3051's sources and sinks, without a case. With another name for the brokers' host, a second sink of upserts was accepted for one topic.

## Cause
The catalog compares addresses as texts.

## Fix
The statement asks both sinks' brokers, and refuses if they name a common broker or give the topic the same id. A sink asks again whenever it connects, and the later one waits. For PostgreSQL, a receipt of another running sink of the cluster refuses the table.

## Cost
Brokers that can't be reached count as others. The rewrite of [3507](3507-a-rewrite-deletes-only-stale-keys.md) spares the other sink's keys even then.

## Test
It is tested by `sink_destinations::rewrite_deletes_live_keys` and `stale_receipt_lets_sink_delete_rows`.
