# 3360: Format 4, and an import from two formats

## The problem

Several fixes need the log or the catalog to remember something: a topic's form of key, the first complete epoch of a copy, the epochs that a sink has not sent. Format 3 is released, so none of its types may change.
`causes.md` of the review tried to do without a new format, and got weaker fixes for it.

## The decision

Format 3's stored types and its `Ledger::apply` are frozen in `crates/format3`. They were not copied by hand. A script took every type that the ledger, an entry, a page, an index or a stored catalog reaches, which are 205,
and then added methods until `apply` compiled. So nothing in the crate is unused, and nothing that `apply` calls is left out.

A store of format 2 is converted to the frozen types of format 3, and goes on from there. That first step has frozen types at both ends, so a later change to a stored type needs one edit, and not one for each old format.
The other option was a list of edits from each old format to the live types. Each new field would then have needed two edits under two sets of names, and one of them could be wrong in silence.

Three corrections of format 2's catalogs call methods of the live `Catalog`. They run between `reshape_catalog` and `complete_catalog`, so that whatever format 4 derives from row security sees the row security that they add.

## Two things that an import of format 3 must do differently

- **A leader that rests writes nothing.** The upgrade watched the log for 3 s to see whether a coordinator runs. It would have fenced a resting cluster off, where the manual says that it refuses. Nothing would have been lost.
  It now also makes a TLS handshake with the last leader's address, with the cluster's secret and the old format. A plain TCP connection would not do, since another cluster may have that address by now.
- **The release before may have begun its own upgrade.** Its fence then takes the log's next entry, in format 3, while the store is still in format 2. The new fence goes behind it.

## Cost

Every cluster must be stopped for `freshet upgrade`. The frozen crate has about 2,700 lines.

## Tests

The five killed stores of format 3 are upgraded or restored, and then give PostgreSQL's answers (`golden::killed`). Upgrades of both formats are interrupted after every write.
`an_upgrade_yields_to_a_coordinator_that_rests_but_not_to_another_clusters` and `an_upgrade_to_format_3_that_had_committed_is_finished_by_this_version` cover the two points above.
