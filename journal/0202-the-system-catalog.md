# 0202: The system catalog is constants in a plan

**Problem.** Four of fourteen real tools worked. The gateway recognized `psql`'s queries by their text, and any other tool
failed at its first look at `pg_catalog`.

**Options.**
- Recognize more texts. Each version of each tool has its own, and the fourteen sent 218 different statements.
- Keep the system catalog in tables on the workers. It would have to change with each version of the catalog, exist in each
  pool, and be filtered for each token.
- Make a relation's rows when a query names it, and put them in the plan as `VALUES`.

**Decision.** The last. The planner and the evaluator are the ones that the fuzzer compares with PostgreSQL, and a token's
rights are one filter on the list of relations. A function such as `pg_get_viewdef` is a lookup in a constant dictionary, so it can
stand anywhere, which a correlated subquery can't. No view may read any of it, since it differs between sessions.

**What the tools needed beyond relations.** A real `oid` type, because asyncpg has a codec for `oid[]` but must ask about
`int4[]`, with a query that takes an `oid[]`. That query and one of `pg_dump`'s are recursive, so a recursion over constants is now
run to its end while it is planned. Polars, DuckDB and asyncpg copy in binary.

**Settings.** Accepting every `SET` gave wrong answers to a client that set its time zone. Now each is obeyed, harmless or
refused. The zone becomes an argument of the expressions that depend on it, so workers know of no session. One thing is
accepted and not obeyed: `REPEATABLE READ`, without which three of the tools stop. It gets a warning.

**A wrong guess.** We first listed materialized views in `information_schema`, as PostgreSQL does not, so that Grafana's builder
would show them. Metabase's source shows that it adds their columns from `pg_attribute`, so it would have found each twice.
To work for the tools that we have not tried, the catalog has to be PostgreSQL's also where that is awkward.

**Another.** The lookups first searched an array. With 5,000 views of ten columns, casting each column's table to `regclass`, as
Metabase does, ran into the limit of 60 s. With a hash table it takes 0.8 s. Rows are still made whole for each mention of a
relation, so `\d` of one table takes 0.8 s there too. Both were measured once, on a busy machine.

**Result.** Fourteen of fourteen. We then tried nine tools that had played no part in the design. Django, peewee, pg8000, Knex, Kysely
and postgres.js worked at once. TypeORM, pgcli and Sequelize needed a few small additions. Two calls still fail: Sequelize's
`showIndex` counts on its driver not knowing the type `name[]`, which is `text[]` here, and pgcli's optional query for the casing of names
groups by `unnest`.
