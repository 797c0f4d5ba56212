# 3142: Sources that an administrator accepts

## Inference is a rewriting of text

DDL is applied more than once: as a proposal, in a transaction, and again at a swap. It must mean the same each time. So the gateway asks the source once, and replaces `(*)` and `IMPORT FOREIGN SCHEMA` with statements that list their columns.
`NOT NULL` and lengths of `varchar` are not inferred, since loosening them there would hold the table here.

## Somebody else's publication can have gaps

Freshet can't mend such a publication, so it must notice when it was incomplete. A table that is published with its schema can leave it and come back, and one of `FOR ALL TABLES` can be unlogged for a while.
Neither touches `pg_publication_rel`. The table's file and its dependency on its schema are now part of its fingerprint. The test writes a row within each of three such gaps, on versions 15 and 18.
The price is a new copy after `TRUNCATE` and `VACUUM FULL`. Row filters are refused, since the copy would have to apply them too.

## A move is checked against the log

The log already had a hash of the server's identity and the topic's id, and the readers already refused or copied again on a mismatch. `ALTER SOURCE` only asks first, so that a mistake fails the statement.

## An enum is a text with ranks

A new type would have touched every format and operator. Instead the binder replaces a value with its label's position wherever order matters. The test compares 23 queries with PostgreSQL.
A label that is added later could hold the table, sort last, or fail where it is ordered. The first stops all tables for one `ALTER TYPE`, and the second is silently wrong, so it is the third. Open: there is no statement that adds a label.

## Protobuf goes through JSON, as Avro does

`prost-reflect`'s own JSON has base 64 and camel case, and follows `Any` without a limit on depth. So the JSON is written here. `protox` does not limit its recursion, so it gets a stack by the number of brackets.
The speed was not measured. Confluent's built-in imports, such as `confluent/meta.proto`, are not known unless the registry lists them as references.

## Why `CREATE TABLE` sometimes returned before its copy

The case `pg_problem_on_one_gateway` often met 55000, so its `CREATE TABLE` had returned without a copy. The statement stops waiting at a table's first problem, even one that passes.
Two gateways race to `CREATE PUBLICATION`, and by the code the loser's error is such a problem. It is now ignored. The case could not run in 1 of 6 runs before, and in 0 of 6 after.
**That does not prove the cause.** Fifty more creations on the earlier build showed neither the early return nor that error.
