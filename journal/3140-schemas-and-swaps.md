# 3140: Schemas, and a swap that keeps the screens

## A qualified name is one string

A relation of `public` keeps its bare name, and any other is called `schema.name`. So workers, the coordinator, the HTTP interface, metrics and the clients needed no change, and an old store has nothing to convert.
A name is split at its first dot only if a schema of that name exists. An old relation `"a.b"` keeps its meaning because `CREATE SCHEMA a` is refused while it exists, and so is a new `"a.b"` while the schema does.

A token's `*` matched every name. Left so, it would have opened every developer's schema. It now stays within one schema: `*` is `public`, `prod.*` is `prod`, and `*.*` is all.
`GRANT` and `REVOKE` edit those same lists, so there is still one place where rights are checked. The price is that `REVOKE` can't take one name out of a pattern, and says so.

## A swap is a renaming, and the gateway computes the delta

`SWAP WITH` renames all relations of two schemas in one version of the catalog. Both sets of views keep running. So a gateway can read the old and the new rows at one epoch, and send each subscriber their difference.
The workers know nothing of it. If the columns differ, a view is in error, memory is short for 5 s, or she was not connected, she gets a snapshot as before.
The difference is computed for each subscriber. Many who follow one large view without a filter repeat that work, which was not measured.

A first version sent a snapshot when the difference was empty, since a `progress` message did not end the stranded state. The test of shared views found that.

## An equal plan makes a copy

A deploy into a fresh schema would backfill every view again, and lose the history behind retentions. Sharing circuits by plan does not help, since a new reader of a shared circuit is still backfilled.
Instead, a new view whose plan equals that of its namesake in another schema is planned as a view of that one. Dropping the original only takes its name away.
This needs nothing from the workers, but it stores the result twice, and only views of the same name share.

## A policy's subquery is read by the gateway

`IN (SELECT ..)` over a keyed table is evaluated for the reader, and its rows become constants of her row filter. A subscription follows the subquery too, and goes to the new filter by the swap's mechanism.
Open: a membership that changes and changes back within one delta that is cut short is not noticed.

## Checked

The guide to dbt runs with 1,000 subscribers, each under her own policy. A run without changes leaves the catalog's version as it is. One edited model backfills two of three views. A worker and a gateway are killed during that, and the leader during a swap.
No screen ended or saw another's row. After a restore, one more swap gave the 1,000 screens 1,000 deltas and no second snapshot.
