//! What the catalog remembers of the requests that take more than one of its versions: replacements and moves.
//!
//! Any gateway may end such a request. The version that gives one up also records why, so the gateway that took the
//! request answers from that record, whatever has happened to its tables and views since.

use std::collections::{BTreeMap, BTreeSet};

use freshet_protocol::gateway::RunnerId;
use freshet_protocol::results::Failure;
use freshet_protocol::{CatalogVersion, DEFAULT_POOL, Name, TableId, ViewId};
use serde::{Deserialize, Serialize};

use crate::{Catalog, Relation, ZoneName};

/// How many requests that were given up the catalog remembers. The outcome of an older request is unknown.
const GIVEN_UP_MAX: usize = 100;

/// A request that replaces views, or moves one beside other statements. It is pending from the version that starts its
/// backfill until the version that applies it.
///
/// Meanwhile the catalog is as it was before the request, except that it also has the request's new tables and views.
/// These are *staged*: they have temporary names, which only `DROP` accepts. A view that is to move is in both its old
/// and its new pools.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PendingSwap {
    /// The version that staged the request.
    pub version: CatalogVersion,
    /// The request's statements. The swap applies them again, and checks that they do what was staged.
    pub statements: Vec<String>,
    /// The time zone of each statement. Those beyond its end are in UTC.
    pub time_zones: Vec<ZoneName>,
    /// The search path of each statement. Those beyond its end have the default.
    pub search_paths: Vec<crate::SearchPath>,
    /// Present if the request is a transaction whose writes must be applied with the swap. Only its own gateway has them,
    /// so any other can only give it up.
    pub runner: Option<RunnerId>,
    /// What was stopped when the request was staged. It decides what each `RESUME` does.
    pub stops: Stops,
    /// [`Catalog::next_id`] before the request and after it.
    pub first_id: u32,
    pub end_id: u32,
    pub staged: BTreeSet<Relation>,
    /// The older tables and views that the request drops, replaces or alters.
    pub changed: BTreeSet<Relation>,
    /// The tables to which the request adds columns, each with its earlier number of columns. The new columns have no
    /// names until the swap.
    pub widened: Vec<(TableId, usize)>,
    /// The older views whose pools the request sets.
    pub moves: BTreeMap<ViewId, StagedMove>,
    /// For each staged view, the pools that had stopped the view whose place it takes.
    pub stopped_before: BTreeMap<ViewId, Vec<Name>>,
}

impl PendingSwap {
    pub fn changes_tables(&self) -> bool {
        self.changed.iter().any(|it| matches!(it, Relation::Table(_)))
    }
}

/// A view's [`crate::Materialized::pools`] before a pending request and after it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StagedMove {
    pub from: Vec<Name>,
    pub to: Vec<Name>,
}

/// A move whose old pools still serve the view.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Move {
    /// The first version of the request that began it.
    pub version: CatalogVersion,
    /// The view's [`crate::Materialized::pools`] before that, to which it returns if the move fails.
    pub from: Vec<Name>,
}

/// What the cluster has stopped, by id.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Stops {
    /// The tables that any pool has stopped.
    pub tables: BTreeSet<TableId>,
    /// Each view that is stopped anywhere, with the pools that have stopped it or something that it reads.
    pub views: BTreeMap<ViewId, BTreeMap<Name, Failure>>,
    /// The views that keep their forks behind. `RESUME` stops such a view first, since it may never finish its epoch.
    pub stuck: BTreeSet<ViewId>,
}

/// What was given up, each with the reason.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum GivenUp {
    /// A staged request. None of it has been applied.
    Request(String),
    /// A move. The view is back in its old pools.
    Move(String),
    /// As `Request`, for a fork that is too far behind.
    StuckRequest(String),
    /// As `Move`, for such a fork.
    StuckMove(String),
    /// As `Request`, since a fork or a stop has taken away state that its views were planned to share. It may be staged again.
    StrandedRequest(String),
}

/// What has become of a request that is no longer under way.
#[derive(Debug, PartialEq)]
pub enum Outcome<'a> {
    Applied,
    GivenUp(&'a GivenUp),
    Forgotten,
}

/// The name that a table or a view has while it is staged.
pub fn staged_name(name: &str, id: u32) -> String {
    format!("{name}$new{id}")
}

/// The pools that a list like [`crate::Materialized::pools`] stands for.
pub fn assigned_pools(pools: &[Name]) -> BTreeSet<Name> {
    if pools.is_empty() { [DEFAULT_POOL.into()].into() } else { pools.iter().cloned().collect() }
}

impl Catalog {
    /// Records that the request which began in this version has been given up.
    pub fn note_given_up(&mut self, request: CatalogVersion, what: GivenUp) {
        self.given_up.insert(request, what);
        if self.given_up.len() > GIVEN_UP_MAX {
            self.given_up.pop_first();
        }
    }

    /// The outcome of the request that began in this version. It must have ended.
    pub fn outcome(&self, request: CatalogVersion) -> Outcome<'_> {
        match self.given_up.get(&request) {
            Some(what) => Outcome::GivenUp(what),
            None if self.given_up.range(request..).count() == GIVEN_UP_MAX => Outcome::Forgotten,
            None => Outcome::Applied,
        }
    }

    /// A view's name, or if it is staged, the one that the swap will give it.
    pub fn name_after_swap(&self, view: ViewId) -> &str {
        let name = &self.views[&view].name;
        name.strip_suffix(&staged_name("", view.0)).filter(|_| self.is_staged(Relation::View(view))).unwrap_or(name)
    }

    /// Gives a view back to the pools that it was being moved from, and takes it and its indexes out of all others.
    pub fn restore_pools(&mut self, view: ViewId, from: Vec<Name>) {
        let kept = assigned_pools(&from);
        let indexes: Vec<ViewId> = self.indexes(Relation::View(view)).map(|(index, _)| index).collect();
        for id in indexes.into_iter().chain([view]) {
            if let Some(replicas) = self.pools.replicas.get_mut(&id) {
                replicas.retain(|replica| kept.contains(replica.team.pool()));
            }
        }
        if let Some(materialized) = self.views.get_mut(&view).and_then(|view| view.materialized.as_mut()) {
            materialized.pools = from;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_whose_record_is_gone_does_not_pass_for_applied() {
        let mut catalog = Catalog::default();
        let failure = GivenUp::Request(String::new());
        (0..=GIVEN_UP_MAX as u64)
            .for_each(|request| catalog.note_given_up(CatalogVersion(2 * request), failure.clone()));
        let outcomes = [0, 2, 3].map(|request| catalog.outcome(CatalogVersion(request)));
        assert_eq!(outcomes, [Outcome::Forgotten, Outcome::GivenUp(&failure), Outcome::Applied]);
    }
}
