# 1543: One token took all turns, or all seats

Cases: `security.long_queries_take_all_turns` and `security.one_token_takes_all_seats`, which are gone, and `security.one_token_takes_statements_memory`, which stands.

**How it showed.** A token ran 64 slow queries over a table of one row, and nobody else could scan any table or view. Another opened PostgreSQL connections until it was refused, and no other token could connect.

**Cause.** A query keeps its turn to read from the workers while it computes, and a token may by default run as many queries as there are turns. Its default limit on connections is far above the seats for PostgreSQL's protocol.

**Fix.** A token, or a JWT's subject, gets at most half of the turns. There are a quarter as many spare seats as ordinary ones, which only a token's first four connections can take.

**Tests.** `long_queries_take_all_turns` in the gateway's `limits.rs`, and one more connection in `revoked_token_keeps_seats`.

**Cost.** One token scans with 32 queries at a time, and its others wait.

**Still open.** One token can fill the memory for statements, and others' queries that need more than 256 KiB are then refused. A share for each token would refuse large queries that work today. The cure is to cancel a query of the token that holds the most, for which a budget must know whose each claim is. That was not tried.
