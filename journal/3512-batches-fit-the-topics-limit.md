# 3512: Batches fit the topic's limit

## Found by
The case `feeds.small_records_outgrow_topics_limit`. Rows of 1 KB never got into a topic whose limit was 256 KiB.

## Cause
Kafka's limit is on whole batches, and the sink's had 500,000 bytes.

## Fix
A batch gets half of the topic's `max.message.bytes`, or 16 KiB if the brokers do not tell it. The problem no longer quotes the records that were purged behind the failed one.

## Cost
Small batches without the permission `DescribeConfigs`.

## Test
It is tested by the case itself, in `audit/cases`.
