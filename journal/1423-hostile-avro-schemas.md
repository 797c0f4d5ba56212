# 1423: Hostile Avro schemas

**How it showed.** Whoever could register a schema and produce one record could abort every gateway that read the topic, by a stack overflow: with a long chain of references, or with a default for the last of a chain of 6,000 types. A gateway of 256 MiB passed 900 MiB on a schema with many attributes, on one with deep nesting, on 200 large schemas, and on an error of 3 MB that was repeated for each record. A long namespace held it up for over 30 s.

**Cause.** Only the text of a schema was limited ([1103](1103-hostile-sources.md)). The library keeps every attribute, copies a type for each type around it and a namespace for each name, and follows references and defaults by recursion. Schemas were cached for ever.

**Fix.** A schema is cut down to the keywords that reading needs, which leaves out defaults. Its cost is then estimated, and it is parsed on a stack of its own. One schema may take a quarter of `--memory`, and so may the cache, which drops those that the batch does not need. Beyond that the table waits and names the problem, since a larger gateway could read the records. A record's error is cut to 2,000 bytes.

**Tests.** `hostile_schema_aborts_gateway` and `hostile_schema_fills_memory`, in `source/kafka/registry.rs`.

**Cost.** The estimate is generous: at 256 MiB, a schema may have somewhat over 10,000 nullable fields. A schema with an invalid default is now read, where its records used to be errors.
