# 0271: A policy is applied where rows are read, and never enters the reader's plan

**Problem.** A reader must not learn of a hidden row, also not through an error in her own expression: `WHERE secret::int = 1` would show
the value of any hidden row that it met.

**Options.** None of this was measured, since the choice is about safety.
- *Bind the policy as a filter under her query*, as PostgreSQL does. The optimizer reorders and merges filters, and lowering fuses them, so
  each of those passes, and every later one, would have to respect a barrier. PostgreSQL needs `LEAKPROOF` for this, and has had leaks.
- *A view for each reader.* 40,000 readers would be 40,000 entries in the catalog.
- *Filter as rows are decoded*, with her claims folded to constants. Chosen. Her plan is made as if there were no policy, and is fed only
  visible rows. Only comparisons of encoded bytes, which can't fail, may run earlier, so that a policy such as `port = 7` still uses an index.

**What follows from it.**
- A policy is a condition on one row. It can't have a subquery or `now()`, whose value would change without the row changing.
- An error in a policy hides the row. PostgreSQL raises it, which here would show a hidden value, and end the streams of all readers.
- Policies are kept as text and bound for each reader. All of them are bound again after any DDL, which is how a replacement or a dropped
  column that would break one is refused.
- `ON CONFLICT` reads its own table, and would overwrite a row that it can't see, so it is refused for readers under a policy.

**JWTs** name an existing token as their role, so rights, limits and revocation needed nothing new. The key decides the algorithm, and
symmetric keys in the JWKS are skipped.

**Cost.** A lookup by key under a policy first took 470 to 500 µs of the gateway's CPU, against 310 to 330 without (pgbench, 16 clients, 3 s,
on a machine with a load of 80). We guessed that binding the policy for each statement was to blame, and remembered each reader's filters and
each verified JWT. That could not be told from the noise: about 400 against 180, by then. The cause was that the quick way for point queries
left out readers with a filter. With the filter added to its lookup, it is 181 to 218 µs against 173 to 179.
