# 0651: A proxy's 404 sent good records to the table of errors

**How it showed.** While a proxy answered for a schema registry that was away, records with a new schema were taken for bad ones (`avro_registry_away`).

**Cause.** Once the registry had given one schema, any 404 counted as "no such schema".

**Fix.** Only the registry's own error code 40403 means that. After any other 404 the table waits, with a problem.

**Test.** `avro_registry_away` in `registry.rs`.

**Cost.** With a registry that lacks that code, a record with an unknown id holds up its table.
