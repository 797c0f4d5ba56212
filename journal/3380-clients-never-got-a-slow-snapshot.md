# 3380: Clients never got a slow snapshot

An independent test of the clients found it, as `clients_never_get_slow_snapshot`. A gateway sends nothing until all live queries have started, since the first message must be a snapshot (journal 1086). All three clients hung up after 10 s, which cancelled that work, and asked again for ever.

After each such silence they now wait four times as long, up to 160 s. The cost is that a client who meets two frozen gateways in a row takes longer to reach a third.

The test is the case, which tries only TypeScript's client. It depends on timing, so it is apart from CI.
