//! What each value of format 3 became in format 4, from which [`convert`] takes it on. Both formats are frozen, so a change to
//! a live type needs no edit here. Nothing here is applied to a store of format 4, which has had it already.

use freshet_format3 as old;
use freshet_format4::catalog::{self as new, Copies};
use freshet_format4::common::{CatalogVersion, Epoch, ViewSet};
use freshet_format4::connectors::Nettings;
use freshet_format4::epochs::{Disowned, Doubt, Index, Onset, StoppedSince};
use freshet_format4::log::Ledger;
use freshet_plan::Catalog;
use freshet_protocol::backlog::OwedToSinks;

use crate::topics::note_topics;
use crate::tree::{EMPTY, NONE, Tree};
use crate::{ImportError, convert};

type Result<T> = std::result::Result<T, ImportError>;

pub fn catalog(old: &old::catalog::Catalog) -> Result<Catalog> {
    complete_catalog(reshape_catalog(old)?)
}

/// Gives a catalog the fields of the live types.
pub fn reshape_catalog(old: &old::catalog::Catalog) -> Result<Catalog> {
    let mut tree = Tree::of(old);
    tree.edit("KafkaSource", |source| source.add("position", NONE))?;
    tree.edit("KafkaSource", |source| source.add("key_format", NONE))?;
    tree.edit("Catalog", |catalog| catalog.add("outdated", EMPTY))?;
    tree.edit("Sink", |sink| sink.add("nettings", Nettings::default()))?;
    tree.edit("Sinks", |sinks| sinks.add("adopted", CatalogVersion(0)))?;
    // `copies::note_copies` fills it in.
    tree.edit("Catalog", |catalog| catalog.add("copies", Copies::default()))?;
    // Every view keeps its readers, and none has leave to take the name of one with more history.
    tree.edit("Definition", |it| it.add("is_withheld", false).and_then(|()| it.add("discards_history", false)))?;
    tree.edit("FormerName", |name| name.take("given_up").map(drop))?;
    convert::reshape_catalog(&tree.into_type::<new::Catalog>()?)
}

/// Fills in what follows from the rest of a reshaped catalog.
pub fn complete_catalog(mut catalog: Catalog) -> Result<Catalog> {
    crate::outdated::note(&mut catalog);
    convert::complete_catalog(catalog)
}

pub fn ledger(old: &old::log::Ledger) -> Result<Ledger> {
    let mut tree = Tree::of(&with_dated_backlogs(old.clone()));
    tree.edit("Table", |table| table.add("ahead_since", NONE))?;
    let disowned = Disowned(old.recent.back().map(|newest| mark_of_import(newest.epoch)).into_iter().collect());
    tree.edit("Ledger", |ledger| ledger.add("disowned", &disowned))?;
    tree.edit("Ledger", |ledger| ledger.add("abandoned_before", Epoch(0)))?;
    tree.edit("Work", |work| work.add("may_rest", true))?;
    tree.edit("Work", |work| work.add("held_since", EMPTY))?;
    // `complete_ledger` fills it in.
    tree.edit("TeamRules", |rules| rules.add("outlasting", ViewSet::default()))?;
    tree.edit("Sealed", |sealed| sealed.add("may_rest", true))?;
    tree.replace("StoppedSince", |old: old::epochs::StoppedSince| {
        Ok(StoppedSince(old.0.into_iter().map(|(view, catalog)| (view, Onset { catalog, epoch: Epoch(0) })).collect()))
    })?;
    let mut ledger: Ledger = tree.into_type()?;
    note_topics(&mut ledger.producers);
    Ok(ledger)
}

/// With this entry of [`Disowned`], format 4 disowns all epochs up to the newest of an import. It keeps doubts for 65,000 epochs.
fn mark_of_import(newest: Epoch) -> (Epoch, Doubt) {
    (Epoch(newest.0.saturating_add(1 + 65_000)), Doubt::Everything)
}

/// Whether this was the newest epoch when the ledger was imported into format 4, as far as it still knows.
pub fn was_imported_at(ledger: &Ledger, epoch: Epoch) -> bool {
    ledger.disowned.0.contains(&mark_of_import(epoch))
}

/// Gives a converted ledger the rules that follow from the catalog that is in effect.
pub fn complete_ledger(ledger: &mut freshet_coordinator::Ledger, newest: &Catalog) {
    for rules in ledger.team_rules.iter_mut().filter(|rules| newest.sinks.are_kept_by_first_team(&rules.name)) {
        rules.owed_to_sinks = OwedToSinks::SavedEpochs;
        rules.outlasting = newest.outlasting_views(&rules.name);
    }
}

/// Format 3 does not say when a stopped table's batches were sealed. They enter its history at the newest epoch, since the
/// history may have versions up to there.
fn with_dated_backlogs(mut ledger: old::log::Ledger) -> old::log::Ledger {
    let date =
        ledger.recent.back().map(|it| old::epochs::Replayed { sealed: it.time, is_retained: true, epoch: it.epoch });
    for backlog in ledger.replicas.0.values_mut().flat_map(|replica| replica.held.0.values_mut()) {
        let given = backlog.fed.iter_mut().chain(&mut backlog.passed).map(|(_, input)| input);
        given.chain(&mut backlog.waiting).for_each(|input| input.replayed = date);
    }
    ledger
}

pub fn index(old: &old::epochs::Index) -> Result<Index> {
    let mut tree = Tree::of(old);
    tree.edit("Index", |index| index.take("merging_since").and_then(|_| index.add("pending", NONE)))?;
    tree.into_type()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::samples::{all_convert, samples};

    #[test]
    fn every_catalog_is_converted() {
        all_convert(|sample: &old::catalog::Catalog| {
            let mut old = sample.clone();
            // A copy reads its original.
            old.views.values_mut().for_each(|view| view.definition.is_copy &= !view.reads.is_empty());
            catalog(&old)
        });
    }

    #[test]
    fn every_ledger_and_index_is_converted() {
        all_convert(ledger);
        all_convert(index);
    }

    #[test]
    fn upgraded_held_batch_enters_history_late() {
        let mut are_dated = BTreeSet::new();
        for ledger in samples(2000).map(|old| convert::ledger(&ledger(&old).unwrap()).unwrap()) {
            let Some(newest) = ledger.recent.back() else { continue };
            let inputs = ledger.replicas.0.values().flat_map(|replica| replica.held.inputs());
            are_dated.extend(inputs.map(|input| input.replayed.is_some_and(|date| date.epoch == newest.epoch)));
        }
        assert_eq!(are_dated, [true].into());
    }
}
