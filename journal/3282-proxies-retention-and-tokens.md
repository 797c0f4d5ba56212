# 3282: A proxy's limit, a topic's retention, and tokens for sinks

**`freshet ingest` behind a proxy.** nginx takes 1 MiB by default, and a batch has 16. After a 413 the command now cuts the refused batch and all later ones to a third, and goes on as a new producer, so that no request of the old one can take a new batch's number.
It first asks the cluster whether the refused batch is stored after all, which a proxy can't know.

A load with `--producer` is resumed by the numbers of its batches, so every run must cut alike. We considered recording the switch in a second producer, and probing the limit with a large request. The first broke the checkpoints by which a file can be corrected, and the second costs every load 16 MiB.
Such a load therefore fails with a hint to give `--batch-kib`, which becomes part of its identity.

**A new Kafka table** begins with the records that the retention drops next, and stopped for good if it lost that race. The log now keeps each partition's end at first sight. If only records from before that are gone, the partition goes on.
We did not make that silent: the table has a hole, and a keyed one may have outdated rows. So it stays under `problems`.

**OAUTHBEARER for sinks.** librdkafka fetches tokens only with libcurl, and the callback of its Rust wrapper can't pass extensions. So the sink fetches them with the sources' code, and sets them through the C function. It renews the producer's before a transaction.

## Open questions
- The rewrite of a keyed topic reads it with one token, and begins again if that expires first.
- A named load that has already stored batches larger than a new `--batch-kib` can't go on under its name.
