# 1562: A silent Kafka broker delayed records of the others

Case: `sources.kafka_silent_broker_delays_records`.

**How it showed.** Two of three brokers accepted connections and never answered. They led no partition, yet records now and then took 10 s to arrive.

**Cause.** Brokers take turns of 30 s to give metadata, and every batch needs a fresh answer. Each silent broker was given 5 s before the next one was asked.

**Fix.** The next one is asked after half a second, and the first to answer gets the turn.

**Test.** `kafka_silent_broker_delays_records`, in `kafka/src/client.rs`.

**Cost.** Where a login takes over half a second, a gateway opens a few connections at each turn, and keeps one.
