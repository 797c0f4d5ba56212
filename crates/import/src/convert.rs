//! What each value of format 4 becomes. **If you change a stored type, say here what an old store gets.** A store of format 2
//! or 3 is first brought to format 4, so it gets the same.
//!
//! Fields and variants are matched by their names, so a type that is as it was needs no code, and nor does a new variant.
//! Every other change fails this module's tests until it has an edit. Edits name the types of `freshet-format4`:
//!
//! ```text
//! tree.edit("Table", |table| table.add("unit", Some(Unit::Milliseconds)))?;        a new field
//! tree.edit("Table", |table| table.take("gone").map(drop))?;                       a field that is no longer needed
//! tree.replace("Declared", |old: old::catalog::Declared| Ok(Declared::from(..)))?; any other change
//! ```
//!
//! Put an edit of an inner type before any edit that turns its container into a live type.

use freshet_coordinator::Ledger;
use freshet_format4 as old;
use freshet_plan::Catalog;
use freshet_protocol::disowned::Disowned;
use freshet_protocol::index::Index;
use freshet_protocol::team::Twin;
use freshet_protocol::work::Page;
use freshet_store::Identity;

use crate::ImportError;
use crate::tree::{EMPTY_MAP, Tree};

type Result<T> = std::result::Result<T, ImportError>;

pub fn catalog(old: &old::catalog::Catalog) -> Result<Catalog> {
    let mut catalog = reshape_catalog(old)?;
    crate::outdated::acquit(&mut catalog);
    complete_catalog(catalog)
}

/// Gives a catalog the fields of the live types. Every catalog that the ledger refers to gets this.
pub fn reshape_catalog(old: &old::catalog::Catalog) -> Result<Catalog> {
    let mut tree = Tree::of(old);
    tree.edit("KafkaSource", |source| source.add("trusted", 0u32))?;
    tree.edit("Constraints", |constraints| constraints.add("identities", EMPTY_MAP))?;
    tree.edit("Table", |table| table.add("replaces_rows", false))?;
    tree.edit("Table", |table| table.add("version_column", None::<usize>))?;
    tree.edit("Definition", |definition| definition.add("calls", Vec::<u32>::new()))?;
    tree.edit("Catalog", |catalog| catalog.add("functions", freshet_plan::SqlFunctions::default()))?;
    let mut catalog: Catalog = tree.into_type()?;
    // Until format 5, an `INSERT` replaced the row of its key, and the tables' writers rely on that.
    catalog.tables.values_mut().for_each(|table| table.replaces_rows = table.key.is_some());
    Ok(catalog)
}

/// Fills in what follows from the rest of a reshaped catalog. Only the one that is in effect gets this.
pub fn complete_catalog(mut catalog: Catalog) -> Result<Catalog> {
    cast_json_in_policies(&mut catalog);
    Ok(catalog)
}

/// Format 4 kept such policies of format 3 as they were, although it could not bind them.
fn cast_json_in_policies(catalog: &mut Catalog) {
    let mut policies = catalog.policies.clone();
    for (&relation, own) in policies.iter_mut().filter(|(relation, _)| catalog.defined_in(**relation).is_some()) {
        for policy in own.values_mut().filter(|policy| policy.has_subquery) {
            policy.condition = freshet_sql::with_json_as_text(catalog, relation, policy);
        }
    }
    catalog.policies = policies;
}

pub fn ledger(old: &old::log::Ledger) -> Result<Ledger> {
    let mut tree = Tree::of(old);
    tree.edit("TeamRules", |rules| rules.add("for_events", freshet_protocol::ViewSet::default()))?;
    tree.edit("TableRules", |rules| rules.add("has_expiry", false))?;
    // A producer's running hash begins with its next batch. A replay of earlier ones can't be proven, and is refused.
    tree.edit("Ledger", |ledger| ledger.add("hashes", EMPTY_MAP))?;
    tree.edit("Ledger", |ledger| ledger.add("pins", Vec::<()>::new()))?;
    // No generation outlasts an upgrade, and the next one gets a route of its own.
    tree.edit("Members", |members| members.take("routing").map(drop))?;
    tree.edit("Topology", |topology| topology.take("hops").map(drop))?;
    tree.edit("Members", |members| members.add("resume", None::<()>))?;
    let mut ledger: Ledger = tree.into_type()?;
    // Views' digests count from the checkpoint on, so twins must begin from the same one. The leader opens each twin B anew.
    ledger.replicas.0.retain(|replica, _| replica.twin == Twin::A);
    // An earlier release may have sent other rows for an epoch, or spelled their keys otherwise.
    if let Some(newest) = ledger.recent.back() {
        ledger.disowned.add(&Disowned::up_to(newest.epoch));
    }
    Ok(ledger)
}

/// Fills in what follows from the catalog that is in effect.
pub fn complete_ledger(ledger: &mut Ledger, catalog: &Catalog) {
    for rules in &mut ledger.team_rules {
        rules.for_events = catalog.needed_for_events(&rules.name);
        rules.outlasting = catalog.outlasting_views(&rules.name);
    }
    for (id, table) in &mut ledger.tables {
        table.rules.has_expiry = catalog.tables.get(id).is_some_and(|table| table.expiry.is_some());
    }
}

pub fn page(old: &old::epochs::Page) -> Result<Page> {
    Tree::of(old).into_type()
}

pub fn index(old: &old::epochs::Index) -> Result<Index> {
    Tree::of(old).into_type()
}

/// All released formats have the same identity.
pub fn identity(old: &freshet_format2::identity::Identity) -> Result<Identity> {
    Tree::of(old).into_type()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::time::UNIX_EPOCH;

    use freshet_protocol::Epoch;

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
        let imported =
            samples(2000).map(|old| ledger(&old::log::Ledger { disowned: Default::default(), ..old }).unwrap());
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
    fn no_twin_goes_on_from_a_checkpoint_of_its_own() {
        let twins = imported_ledgers().flat_map(|(ledger, _)| ledger.replicas.0.into_keys()).map(|it| it.twin);
        assert_eq!(BTreeSet::from_iter(twins), [Twin::A].into());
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
    fn plans_are_encoded_as_in_format_4() {
        is_encoded_alike::<old::plan::Expr, freshet_plan::Expr>();
        is_encoded_alike::<old::plan::Op, freshet_plan::Op>();
        is_encoded_alike::<old::plan::Task, freshet_plan::Task>();
    }
}
