# 3141: Defaults and checks come before the log

A gateway fills in defaults and generated columns, and tests checks, when it decodes a batch. The log has only whole rows. So `now()` and `gen_random_uuid()` are drawn once, replay needs no expressions, and workers are unchanged.
HTTP, `COPY`, SQL and Kafka share the decoder or the bound formulas. The cost for each row was not measured. A table without constraints skips the step.

`UNIQUE` and foreign keys would need a read before each write. They are accepted only with `NOT ENFORCED`.

`pg_dump` adds a primary key after the rows. So `ADD PRIMARY KEY` is a transaction that reads the rows, makes the table again with its key, and writes them back. It is therefore limited to what a transaction can hold.
Dumps by versions 15 and 18 load, but for sequences, `UNIQUE` and foreign keys, which are refused with 0A000. So is `CREATE TYPE`, and a table that uses such a type is then missing.
