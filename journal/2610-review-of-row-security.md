# 2610: A review of row security and of replacements

Somebody who wrote none of [2520](2520-row-security-belongs-to-a-name.md) to [2522](2522-a-replacement-keeps-history-or-is-refused.md) tried them on a cluster with two gateways.

## What did not hold

- **A next version under another name was open.** The rule of 2520 knew only longer names. So `desk_v2` beside `desk_v1` showed all rows to the right `desk*`, and any copy of a protected table did to `*`.
  Protecting all that is computed from a protected relation would empty totals, as 2520 found. A view now counts as a next version if it has more than half of the protected one's columns and shares a source with it,
  unless the token could compute it from what it may read anyway. That is still a guess: a view that renames most columns is missed, and so is one that is made under a new name after the old one was dropped.
  A wrong guess the other way shows no rows, so the reply to DDL now has a notice.
- **`pg_class` said that nothing had row security**, so a table that went through `pg_dump` came back open.
- **`owner = ANY (..)` over a computed array got no index.** That is how a claim lists several tenants. On a million rows, the median of 21 lookups by key went from 286 ms to 1.2 ms, in one run of each build on a busy machine.
- **One pool that was down held up every pool's automatic indexes**, since all were one change of the catalog. Those of a pool that is busy or down are now left for later.
- **The case `hidden_value_by_time` hid no row any more.** An edit that was meant for its neighbour had made its policy `true`.
- A hint and two pages still said that a plain `CREATE OR REPLACE` begins again.

## What held

- Automatic indexes followed moves between pools, `TRUNCATE`, `ADD` and `DROP COLUMN`, renames, replacements, stops and `RESUME`. None blocked a `DROP`, could be read by name, or was in a dump.
- Transactions of a token under a policy, and of one that may only write, gave the same rows, counts and errors with and without a hidden row of the key that they wrote: 22 scripts, at two isolation levels, with another session changing that row meanwhile.
- The status, the metrics and the placement had no hidden value after late rows and errors. A WebSocket's token was not sent back or logged.
- An unchanged text from another time zone keeps a view's history if the zone does not matter, and is refused if it does.
- A reader who polled through three runs of dbt saw no hidden row. Before transactions were atomic, she did in the first run, between `CREATE` and the hook.

## Left as it is

- `dbt run --full-refresh` fails on a `view` model over a materialized view on PostgreSQL 18 too. dbt drops the view by `CASCADE`, and then renames it.
- A lookup under `owner = current_user AND n >= 0` reads all of the owner's rows. Going by the key would tell by its time which of those are hidden.
- Automatic indexes have no limit. Forty policies over all pairs of four columns, on a table with three indexes, made thirty copies.
