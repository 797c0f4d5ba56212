# 3506: A sink notices a replaced topic

## Found by
The case `connectors.sink_goes_on_in_recreated_topic`. The new topic had 1 of 101 rows, and the sink was `running`.

## Cause
The sink asked only whether a topic of that name exists, and only when it connected.

## Fix
The receipt has the topic's id, which is compared before each commit, and every 3 s while the sink is idle. The wrapper of librdkafka does not give ids, so the sources' client asks.

## Cost
One request for metadata with each commit. Brokers before Kafka 2.8 have no ids, and there the bug remains.

## Test
It is tested by `sink_destinations::sink_goes_on_in_recreated_topic`.
