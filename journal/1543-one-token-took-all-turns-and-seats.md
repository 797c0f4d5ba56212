# 1543: One token took all turns, all seats or all memory

Cases: `security.long_queries_take_all_turns`, `security.one_token_takes_all_seats`, `security.one_token_takes_statements_memory`.

**How it showed.** A token ran 64 slow queries over a table of one row, and nobody else could scan any table or view. Another opened PostgreSQL connections until it was refused, and no other token could connect. A third filled the memory for statements, and another's count of 200,000 rows got 429.

**Cause.** A query keeps its turn to read from the workers while it computes, and a token may by default run as many queries as there are turns. Its default limit on connections is far above the seats for PostgreSQL's protocol. And the budget did not know whose a claim was.

**Fix.** A token, or a JWT's subject, gets at most half of the turns. There are a quarter as many spare seats as ordinary ones, which only a token's first four connections can take. Tokens that hold at most a quarter of the memory for statements may overdraw it by a quarter.

**Tests.** `long_queries_take_all_turns` in the gateway's `limits.rs`, one more connection in `revoked_token_keeps_seats`, and `one_token_takes_statements_memory` in `limits/src/budget.rs`.

**Cost.** One token scans with 32 queries at a time, and its others wait. Statements of several tokens can take a sixteenth of `--memory` more than before.
