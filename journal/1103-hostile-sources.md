# 1103: Hostile PostgreSQL servers and schema registries

**How it showed.** A PostgreSQL server took a gateway of 256 MiB past 1,000 MiB with one long message, and with endless rows about its catalog. An error of 60 MB went into the log and the status whole. A schema registry did as much with an endless answer.

**Cause.** A message was limited only to 1 GiB, and the others not at all.

**Fix.** A message, or the answer to a query about the catalog, may take a quarter of `--memory`. A schema may have 8 MiB, with those that it refers to. A problem is cut to 2,000 bytes.

Two faults of the Kafka client remain: a null list of API versions aborts the process (`kafka_broker_aborts_gateway`), and each partition that a broker names takes some kilobytes (`kafka_metadata_outgrows_memory`). Both are in librdkafka's own threads, before Freshet sees the reply, and no setting avoids them. A fix needs a patched library, which was not tried.

**Tests.** `hostile_postgres_fills_memory`, `hostile_registry_fills_memory` and `a_long_problem_keeps_its_ends`, in the gateway's `source`.

**Cost.** A row of over a quarter of `--memory` holds up its database until a gateway has more.
