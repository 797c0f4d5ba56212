# 1560: A deposed Kafka leader stopped a partition for good

Case: `sources.kafka_deposed_leader_stops_partition`.

**How it showed.** A broker was cut off from the others, and went on taking itself for a partition's leader. A gateway read on from the new leader, and was restarted. It asked the old leader first, and sealed a truncation, though no record had been lost.

**Cause.** [A fetch that is out of range](1420-an-understated-end.md) was taken for proof, whichever broker had named the leader.

**Fix.** It is proof only if all other brokers that the metadata lists answer, and none knows of a later leader. One that does is asked for metadata from then on. Until there is proof, the partition waits and is examined every second.

**Test.** `kafka_deposed_leader_stops_partition`, in `kafka/src/client.rs`.

**Cost.** While a listed broker does not answer, a real truncation is reported but not sealed. If the partition grows again meanwhile, the check of its last record finds it.
