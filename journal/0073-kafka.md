# 0073: Any gateway may read a partition; the log decides

**Problem.** Each Kafka record must count exactly once through any crash, and gateways hold nothing that matters.

**Decision.** A partition is a producer whose sequence numbers are its offsets. The log already applies a batch only if it
starts where its producer's last one ended, so offsets are sealed with their rows, and two gateways that read the same
partition can't both win. No leases, no consumer group, nothing new in the log. A gateway learns a position by offering an
empty batch that can't fit. One that loses a race stops reading, and takes over when the position stands still for a second.

Bad records go to a keyed table before their batch is offered. A crash between the two writes the same rows again.

**Not built.** Having the coordinator assign partitions would balance them and save the racing, but needs gateways to be
members that can fail. Reading in the workers would tie offsets to generations. `rskafka` would spare us a C library, but
it is a minimal client, and librdkafka already follows leaders and hides aborted transactions. The price is a first build
that also compiles it, and OpenSSL, so that the binary needs neither on the machine.

## Measured
Three gateways, one worker, four partitions on librdkafka's own broker, 50,000 records a second for 10 s. Then the gateway
with the most CPU was killed, at 5,000 a second. Lag runs from the broker's acknowledgement to a `SELECT` that counts the
record, polled every 100 ms. The machine was shared, at a load of about 80 on 32 cores.

| run | median lag | worst | gateways' CPU, s | worst lag after the kill | counted of 540,000 |
| --- | --- | --- | --- | --- | --- |
| 1 | 0.40 s | 0.59 s | 1.05, 0.52, 0.18 | 1.91 s | all, once |
| 2 | 0.31 s | 0.47 s | 0.93, 0.13, 0.74 | 1.50 s | all, once |
| 3 | 0.33 s | 0.49 s | 0.90, 0.16, 0.70 | 1.50 s | all, once |
| 4 | 0.34 s | 0.49 s | 1.00, 0.79, 0.16 | 1.80 s | all, once |
| 5 | 0.33 s | 0.47 s | 0.31, 0.74, 0.78 | 1.61 s | all, once |

One more run is left out: a gateway never started, probably because its port was taken, and its log was not kept.

That is 3 to 4 µs of gateway CPU a record, polling included, of which decoding is a tenth. A partition has one batch in
flight, of at most 16,384 records, so at five epochs a second it should top out near 80,000 a second; we did not measure that.

**What went wrong.** With a wrong password or an untrusted certificate, librdkafka reconnected twenty times a second and
took a whole core: when all brokers are down it starts over from the first, and forgets its backoff. That is now turned off.
Tansu's TLS flags exclude each other, and it did not know the SCRAM user that we had made, so the test puts TLS and SASL
PLAIN in front of it by hand.
