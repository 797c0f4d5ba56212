# 1553: The aliases of an Avro type aborted a gateway

Case: `sources.avro_aliases_abort_gateway`.

**How it showed.** One record whose schema had 3,000 fields and 30,000 aliases made a gateway of 256 MiB allocate until it was aborted.

**Cause.** The library copies a whole type for each of its aliases, which [the estimate of a schema's cost](1423-hostile-avro-schemas.md) did not know.

**Fix.** Aliases are removed before the library sees a schema. They only match a reader's schema to a writer's, and records are read with the writer's alone.

**Test.** `avro_aliases_abort_gateway`, in the gateway's `source/kafka/schema.rs`.

**Cost.** A schema can no longer refer to one of its types by an alias, which Avro's specification does not allow either.
