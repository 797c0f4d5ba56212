# 0130: The log holds a topic's id, and the gateways hold its passwords

Adds to [0073](0073-kafka.md).

**Problem.** Offsets were trusted by the topic's name. One that was made anew and had outgrown the old offsets was read from
there on, which skipped its first records in silence.

**Decision.** The topic's id is the position of one more producer, so the log pins it as it does offsets, with nothing new in the
log or the catalog. Each read is checked against it *after* it was fetched; a check once a second would let in the wrong records
of that second. The id is asked for on a client of its own, since a broker answers one connection's requests in order and the
consumer's fetches wait 100 ms. The Rust client does not wrap that call, which costs two `unsafe` blocks.

**Not built.** Remembering the last record's checksum needs no ids, but compaction and retention remove that record. Putting the
id in the producers' names would follow the new topic from its start, and hide that the old one's end may never have been read.

**Markers.** When a partition's end is reached, the client's position is applied as a batch, empty if need be. At other times that
position may date from before the partition was restarted, and would skip records.

**Secrets.** A table names a file in the gateway's `--secrets` folder. Encrypting the catalog would need a key that is not in the
store, and so the same folder. Environment variables were ruled out because SQL could name the store's credentials.

**Wrong guesses.** librdkafka's own broker now writes markers, so we expected it to test transactions. It leaves their checksums
zero, which the test mends in a relay, and it still lists no aborted transactions, which therefore remain untested.
