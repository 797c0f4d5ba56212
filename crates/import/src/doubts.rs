//! What an earlier release has left in a store that could still give a wrong row, and that no import can mend without a loss.
//! The import is refused until the user has accepted each of these by its name.
//!
//! All are found in what format 4 stores, so it does not matter whether this release or the third imported the older store.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use freshet_coordinator::Ledger;
use freshet_format4 as format4;
use freshet_plan::{Catalog, Relation};
use freshet_protocol::{TableId, ViewId};

use crate::ImportError;

/// A view counts as one that can be built again if its tables keep all their rows for this long, since it may have to wait for others.
const REBUILDING_TIME: Duration = Duration::from_secs(3600);

/// The name by which it is accepted, and what is wrong and can be done about it.
type Doubt = (String, String);

/// Fails unless every doubt is accepted. An accepted view ceases to be outdated, and so goes on as it is.
pub fn settle(
    catalog: &mut Catalog,
    (old, ledger): (&format4::log::Ledger, &Ledger),
    accepted: &[String],
) -> Result<(), ImportError> {
    let lasting = lasting_views(catalog, ledger);
    let others = [undated_batches(catalog, old), split_databases(catalog), unbound_policies(catalog)];
    let open = lasting.values().chain(others.iter().flatten()).filter(|(name, _)| !accepted.contains(name));
    let lines = BTreeSet::from_iter(open.map(|(name, text)| format!("\n- \"{name}\" {text}.")));
    if !lines.is_empty() {
        return Err(ImportError::Refused(format!(
            "these could give wrong rows. Mend each as it says, or keep it as it is with --accept NAME.{}",
            String::from_iter(lines)
        )));
    }
    catalog.outdated.retain(|origin| !lasting.contains_key(origin));
    Ok(())
}

/// The outdated views that the cluster can't build again by itself, by their origins.
fn lasting_views(catalog: &Catalog, ledger: &Ledger) -> BTreeMap<ViewId, Doubt> {
    let is_whole = |table| ledger.is_whole_at(table, ledger.sealed().time + REBUILDING_TIME);
    let stops = || ledger.replicas.0.values().flat_map(|replica| &replica.members.stopped);
    let is_stopped = |view: &ViewId| {
        catalog.left_stopped.contains_key(view) || stops().any(|stop| stop.view == *view && !stop.is_elsewhere())
    };
    let (mut lasting, mut planned) = (BTreeMap::new(), None);
    for (&id, view) in catalog.views.iter().filter(|(id, it)| !it.definition.is_nameless && catalog.is_outdated(**id)) {
        let views = catalog.with_readers(&[catalog.original(id)]);
        let why = if !views.iter().flat_map(|view| catalog.forgetful_tables(*view)).all(is_whole) {
            "it or a view that reads it covers rows that have expired, or soon will"
        } else if views.iter().any(is_stopped) {
            "it or a view that reads it is stopped"
        } else if catalog.sinks.followed().any(|(_, followed)| views.contains(&followed.view)) {
            "a sink would send its rows meanwhile"
        } else if freshet_sql::plan_anew(planned.get_or_insert_with(|| catalog.clone()), id).0.is_none() {
            "its query is no longer valid"
        } else {
            continue;
        };
        let text = format!(
            "is a view that may differ from its query, for a fault of an earlier release. It is not built again, since {why}. \
             Drop it with the earlier version, or accept it and then replace it WITH (history = 'discard')"
        );
        lasting.entry(catalog.origin(catalog.original(id))).or_insert((view.name.clone(), text));
    }
    lasting
}

/// The stopped tables with a history that hold batches from format 3, which does not say when they came.
fn undated_batches(catalog: &Catalog, ledger: &format4::log::Ledger) -> Vec<Doubt> {
    let backlogs = ledger.replicas.0.values().flat_map(|replica| &replica.held.0);
    let is_undated = |backlog: &format4::log::Backlog| {
        let inputs = backlog.fed.iter().chain(&backlog.passed).map(|(_, input)| input).chain(&backlog.waiting);
        inputs.filter_map(|input| input.replayed).any(|date| crate::from_format_3::was_imported_at(ledger, date.epoch))
    };
    let tables = backlogs.filter(|(_, it)| is_undated(it)).filter_map(|(id, _)| catalog.tables.get(&TableId(id.0)));
    let text = "is a stopped table whose waiting batches have no times, so FOR SYSTEM_TIME would miss them for a time \
                before the upgrade. Accept it if nothing will ask for such a time, and otherwise create it again";
    tables.filter(|table| table.history.is_some()).map(|table| (table.name.clone(), text.to_owned())).collect()
}

/// The tables that have another slot than an older one at the same address, as format 3 gave each publication.
fn split_databases(catalog: &Catalog) -> Vec<Doubt> {
    let (mut oldest, mut doubts) = (BTreeMap::new(), Vec::new());
    for (table, source) in catalog.tables.iter().filter_map(|(id, table)| Some((table, catalog.followed(*id)?))) {
        let database = &source.database;
        let address = (&database.host, database.port, &database.name, &source.from);
        let (first, slot) = *oldest.entry(address).or_insert((&table.name, database.slot));
        if slot != database.slot {
            let text = format!(
                "follows the database of \"{first}\" through another publication, so views show parts of its transactions. \
                 Create it again with the earlier version, and with the publication of \"{first}\""
            );
            doubts.push((table.name.clone(), text));
        }
    }
    doubts
}

/// The relations with a policy that this version can't bind. It would pass no rows, and make all DDL fail.
fn unbound_policies(catalog: &Catalog) -> Vec<Doubt> {
    let of_relation = |relation: Relation| {
        catalog.policies[&relation].iter().filter_map(move |(name, policy)| {
            let error = freshet_sql::check_policy(catalog, relation, policy).err()?.message;
            let text = format!(
                "has the policy \"{name}\", which is no longer valid and would pass no rows: {error}. Alter or drop the policy"
            );
            Some((catalog.describe(relation).0.to_owned(), text))
        })
    };
    catalog.policies.keys().copied().flat_map(of_relation).collect()
}

#[cfg(test)]
mod tests;
