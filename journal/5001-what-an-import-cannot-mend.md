# 5001: What an import can't mend, it refuses

## The problem

Five known issues came from upgrades. In each, the import succeeded and a later answer was wrong. Stores that had already been imported into format 4 carried the same faults, so all checks had to work on what format 4 stores.

## The decision

The import lists what could give a wrong row, and refuses until each is gone or named with `--accept` (`crates/import/src/doubts.rs`). It does so before any write, so the old version can go on.

| Case | Now |
| --- | --- |
| `imported_view_over_retention_stays_wrong` | The view is built again if its tables still have all their rows, which the gateway checks as for any replacement. Otherwise the import refuses. No outdated view can be read, so the time until it has been built gives no wrong row either. This supersedes [4253](4253-an-outdated-view-over-a-retention-stays.md). |
| `trip_before_upgrade_misses_held_fee` | The import refuses. In format 4, a batch's date is a guess exactly if it is the epoch at which an import disowned the past. |
| `upgraded_publications_split_transactions` | The import refuses, by the rule with which `CREATE TABLE` refuses the second publication. |
| `stored_policy_over_json_stops_binding` | The import casts both sides to `text`, which is how format 3 compared them. A cast to `jsonb` would pass more rows, such as `[ 1]` for `[1]`. It refuses any policy that still does not bind. |
| `old_gateway_answers_after_upgrade` | A released binary can't be changed, and no check finds a gateway that is paused. The upgrade guide says so, and the case is deleted. |

## A refusal must be exact

The first version refused a store of Courier from format 2, for 20 sound views. The planner of format 2 wrote the year 1 for the earliest time, and today's writes `-infinity`, which counted as a changed constant.
That had cost only a line in the status before. The import now passes over that constant, and clears the mark where format 4 has stored it. Other shapes can still name a sound view.

## The other options

None of these was built.

- *Stop an outdated view at the import.* That would cover sinks too. But the ledger would have to agree, by the rules that keep a stopped view's state, and a mistake there loses rows that nothing can compute again. A user would also learn of it only when the screens went dark.
- *Hold the sink of an outdated view until it has been built.* Its sink of events would then name a gap, although most outdated views are right. So a view with a sink is left to the user.
- *Put an as-of join in error for a time in the unknown span.* It needs a new kind of state in the operator, for a table that is stopped during an upgrade from one format.
- *Read both slots, and seal up to the lower position.* It avoids the three faults of [4251](4251-imported-publications-split-transactions.md). But each slot has its own copies, held tables, replay check and elected gateway, and a blocking copy must be sealed exactly at its own position. All of that would have to span slots, for a setup that no statement can make any more.

## What remains

An accepted fault stays. If format 3 or 4 has already resumed a table with undated batches, nothing in the store shows that, and its history keeps the late dates. Format 4 forgets the epoch of an import once it disowns one that is 130,000 epochs later.

## Tests

`doubts::tests` has one test for each case, under its name. `an_outdated_view_is_read_only_once_it_has_been_built_again_or_accepted` runs a store that the second release wrote and the third imported.
