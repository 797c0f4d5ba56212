# 0603: Conflict clauses were not obeyed

**How it showed.** `ON CONFLICT DO UPDATE` acknowledged two rows for one key and applied one. `DO NOTHING` kept any of them, `INSERT OR IGNORE` overwrote, and `ON CONSTRAINT` repeated an append-only row (`conflict_clause_not_obeyed`).

**Cause.** Each new row was joined only with the table, and not with the statement's other rows. The binder did not look at the clauses of other dialects, which the parser accepts.

**Fix.** `DO NOTHING` keeps the first row of each key, and `DO UPDATE` fails with 21000 at a second one, as in PostgreSQL. The other clauses are refused.

**Test.** `conflict_clause_not_obeyed`, in the gateway's `writes.rs`.

**Cost.** An upsert compares its own keys once.
