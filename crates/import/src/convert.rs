//! What each value of format 3 becomes. **If you change a stored type, say here what an old store gets.** A store of format 2
//! is first brought to format 3, so it gets the same.
//!
//! Fields and variants are matched by their names, so a type that is as it was needs no code, and nor does a new variant.
//! Every other change fails this module's tests until it has an edit. Edits name the types of `freshet-format3`:
//!
//! ```text
//! tree.edit("Table", |table| table.add("unit", Some(Unit::Milliseconds)))?;        a new field
//! tree.edit("Table", |table| table.take("gone").map(drop))?;                       a field that is no longer needed
//! tree.replace("Declared", |old: old::catalog::Declared| Ok(Declared::from(..)))?; any other change
//! ```
//!
//! Put an edit of an inner type before any edit that turns its container into a live type.

use freshet_coordinator::Ledger;
use freshet_format3 as old;
use freshet_plan::Catalog;
use freshet_protocol::Epoch;
use freshet_protocol::disowned::Disowned;
use freshet_protocol::index::Index;
use freshet_protocol::stop::{Onset, StoppedSince};
use freshet_protocol::work::Page;
use freshet_store::Identity;

use crate::ImportError;
use crate::tree::{NONE, Tree};

type Result<T> = std::result::Result<T, ImportError>;

pub fn catalog(old: &old::catalog::Catalog) -> Result<Catalog> {
    complete_catalog(reshape_catalog(old)?)
}

/// Gives a catalog the fields of the live types.
pub fn reshape_catalog(old: &old::catalog::Catalog) -> Result<Catalog> {
    let mut tree = Tree::of(old);
    tree.edit("KafkaSource", |source| source.add("position", NONE))?;
    tree.edit("KafkaSource", |source| source.add("key_format", NONE))?;
    tree.edit("Catalog", |catalog| catalog.add("outdated", crate::tree::EMPTY))?;
    tree.edit("Sink", |sink| sink.add("nettings", freshet_plan::Nettings::default()))?;
    tree.edit("Sinks", |sinks| sinks.add("adopted", freshet_protocol::CatalogVersion(0)))?;
    // `copies::note_copies` fills it in.
    tree.edit("Catalog", |catalog| catalog.add("copies", freshet_plan::Copies::default()))?;
    // Every view keeps its readers, and none has leave to take the name of one with more history.
    tree.edit("Definition", |it| it.add("is_withheld", false).and_then(|()| it.add("discards_history", false)))?;
    tree.edit("FormerName", |name| name.take("given_up").map(drop))?;
    tree.into_type()
}

/// Fills in what follows from the rest of a reshaped catalog.
pub fn complete_catalog(mut catalog: Catalog) -> Result<Catalog> {
    crate::outdated::note(&mut catalog);
    Ok(catalog)
}

pub fn ledger(old: &old::log::Ledger) -> Result<Ledger> {
    let mut tree = Tree::of(&with_dated_backlogs(old.clone()));
    tree.edit("Table", |table| table.add("ahead_since", NONE))?;
    // An earlier release may have sent other rows for an epoch, or spelled their keys otherwise.
    let disowned = old.recent.back().map(|newest| Disowned::up_to(Epoch(newest.epoch.0))).unwrap_or_default();
    tree.edit("Ledger", |ledger| ledger.add("disowned", &disowned))?;
    tree.edit("Ledger", |ledger| ledger.add("abandoned_before", Epoch(0)))?;
    tree.edit("Work", |work| work.add("may_rest", true))?;
    tree.edit("Work", |work| work.add("held_since", Vec::<()>::new()))?;
    // `rewrite` fills it in.
    tree.edit("TeamRules", |rules| rules.add("outlasting", freshet_protocol::ViewSet::default()))?;
    tree.edit("Sealed", |sealed| sealed.add("may_rest", true))?;
    tree.replace("StoppedSince", |old: old::epochs::StoppedSince| {
        let mut since = StoppedSince::default();
        for (view, catalog) in &old.0 {
            let onset = Onset { catalog: Tree::of(catalog).into_type()?, epoch: Default::default() };
            since.defer(Tree::of(view).into_type()?, onset);
        }
        Ok(since)
    })?;
    tree.into_type()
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

pub fn page(old: &old::epochs::Page) -> Result<Page> {
    Tree::of(old).into_type()
}

pub fn index(old: &old::epochs::Index) -> Result<Index> {
    let mut tree = Tree::of(old);
    tree.edit("Index", |index| index.take("merging_since").and_then(|_| index.add("pending", NONE)))?;
    tree.into_type()
}

/// Formats 2 and 3 have the same identity.
pub fn identity(old: &freshet_format2::identity::Identity) -> Result<Identity> {
    Tree::of(old).into_type()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::time::UNIX_EPOCH;

    use super::*;
    use crate::samples::{all_convert, is_encoded_alike, samples};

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
    fn every_ledger_is_converted() {
        all_convert(ledger);
    }

    /// Each with its newest epoch.
    fn imported_ledgers() -> impl Iterator<Item = (Ledger, Epoch)> {
        let imported = samples(2000).map(|old| ledger(&old).unwrap());
        imported.filter_map(|it| it.recent.back().map(|newest| newest.epoch).map(|newest| (it, newest)))
    }

    #[test]
    fn upgrade_respells_subscribers_keys() {
        let view = freshet_protocol::results::Source::View(freshet_protocol::ViewId(1));
        let reachable = imported_ledgers().filter(|(_, newest)| newest.0 < u64::MAX / 2);
        let doubts =
            reachable.map(|(it, newest)| [newest, newest.next()].map(|at| it.disowned.has_doubt(at, view, false)));
        assert_eq!(BTreeSet::from_iter(doubts), [[true, false]].into());
    }

    #[test]
    fn upgraded_held_batch_enters_history_late() {
        let mut are_dated = BTreeSet::new();
        for (ledger, newest) in imported_ledgers() {
            let inputs = ledger.replicas.0.values().flat_map(|replica| replica.held.inputs());
            are_dated.extend(inputs.map(|input| input.replayed.is_some_and(|date| date.epoch == newest)));
        }
        assert_eq!(are_dated, [true].into());
    }

    #[test]
    fn every_page_index_and_identity_is_converted() {
        use freshet_format2::identity::{ClusterId, Identity, Place};
        all_convert(page);
        all_convert(index);
        let (id, secret, text) = (ClusterId(1), [2; 32], String::new);
        let bucket = Place::Bucket { bucket_and_prefix: text(), endpoint: Some(text()), origin_written: Some(3) };
        let directory = Place::Directory { host: text(), path: text(), inode: 4, created: Some(UNIX_EPOCH) };
        identity(&Identity::Cluster { id, secret, home: bucket }).unwrap();
        identity(&Identity::Restoring { id, secret, home: directory }).unwrap();
        identity(&Identity::Backup { of: id }).unwrap();
    }

    /// The planner finds an old view's nodes by hashes of these bytes, and would plan the view anew if they changed. A view
    /// over a retention would then lose rows. So put a new variant last, and add no field.
    #[test]
    fn plans_are_encoded_as_in_format_3() {
        is_encoded_alike::<old::plan::Expr, freshet_plan::Expr>();
        is_encoded_alike::<old::plan::Op, freshet_plan::Op>();
        is_encoded_alike::<old::plan::Task, freshet_plan::Task>();
    }
}
