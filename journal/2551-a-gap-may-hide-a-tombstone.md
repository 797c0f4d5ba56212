# 2551: A gap in a compacted topic is a problem only after a long absence

**Problem.** Compaction removes a tombstone after `delete.retention.ms`, and leaves the partition's first offset as it is. A table that was away for that long kept the deleted row, and nothing said so. The case is `sources.kafka_compaction_drops_a_delete`.

**Decision.** Every fetch tells where its partition ends. Once the sealed positions have reached those ends, the table has all that the topic had when the fetches were sent. That moment gives `source_lag_ms`.
A keyed table also seals it as a mark, with each batch and once a minute while idle. If it then meets offsets that hold nothing, and that moment is longer ago than the topic's retention, it seals a doubt together with the position past the gap.
The table goes on reading, since most of its rows are right, and the problem stays until it is dropped.

**If the brokers don't tell the retention**, which needs the permission `DescribeConfigs`:

| Option | Why it lost |
| --- | --- |
| Assume Kafka's default of a day. | A shorter retention loses deletes in silence. |
| Report every gap for ever. | The first reading of any compacted topic has gaps, and a false alarm could be cleared only by dropping the table. |

So the first reading is judged by the default. After it, any gap seals the length of the absence, and is reported until the retention can be read and decides it.

**A wrong guess.** I first sealed the end of the first reading in a batch of its own, up to a second later. A gateway that was killed in that second left the table in its first reading, and the gap went unreported. The batch that empties the queues now says so itself.

**Cost.** An idle keyed table writes one log entry a minute. There is one moment for the whole topic and not one for each partition, so a partition that is unreachable makes the others' absence look longer.
`DescribeConfigs` has been tested only against a stand-in.
