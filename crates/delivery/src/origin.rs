//! What a subscription was made from, so that it can be made again when what it reads is redefined.
//!
//! A change of a table's columns, or of who may see which rows, makes a subscriber's plans wrong from its first epoch on.
//! So before each message of an epoch with a newer catalog, her relations are looked at. If one has changed, her request
//! is resolved again, and she gets a snapshot.
//!
//! The same happens when one of her names comes to stand for something else, as when a view is replaced. But if what had
//! the name was dropped, she gets an `end`, even though the name may have been used again.
//!
//! A live query or a filter that no longer fits its relation is in error, like a view whose query fails, until a later
//! definition fits it.

use std::sync::Arc;

use freshet_plan::{Catalog, Dropped, Relation};
use freshet_protocol::results::Failure;
use freshet_protocol::{CatalogVersion, Epoch, TableId, ViewId};

use crate::message::{VIEW_RENAMED, VIEW_RESUMED};
use crate::subscribe::Resolved;
use crate::subscription::Followed;
use crate::{InError, Interest, Reason, Refusal, Shared, Version};

pub(crate) struct Origin {
    interest: Interest,
    /// All that it depends on, by the names that it uses.
    relations: Vec<(String, Relation, Usage)>,
    /// The newest version in which one of them was defined. It can't be followed from an epoch before that.
    pub defined_in: CatalogVersion,
    /// As [`crate::Route::complete_from`].
    pub complete_from: Epoch,
    /// None of them has changed up to this version.
    pub checked: CatalogVersion,
    /// The views that have no policy, but are computed from rows that one hides from her. Their errors may quote those
    /// rows, so she gets them without the value. It is as of `checked`.
    pub concealed_errors: Vec<ViewId>,
    /// Her queries and filtered views that do not fit the definitions. They are not followed.
    pub unfit: Vec<InError>,
    /// The tables behind it that have a source, as of `checked`.
    pub fed_tables: Vec<TableId>,
    /// Each [`crate::LivePlan::row_filter_id`].
    pub row_filters: Box<[freshet_protocol::row_filters::RowFilterId]>,
    /// Each [`crate::LivePlan::claims_id`].
    pub claims: Box<[freshet_protocol::row_filters::RowFilterId]>,
    /// The subqueries of her policies, and the lists of her queries.
    pub subqueries: Box<[Followed]>,
    /// Whether their rows have changed since her views and queries were planned.
    pub has_new_members: bool,
    /// Whether one of her queries calls a SQL function.
    calls_functions: bool,
}

/// How a subscription comes to depend on a relation.
#[derive(Clone, Copy, PartialEq)]
enum Usage {
    /// A live query names it.
    Queried,
    /// It is one of the subscription's views.
    Subscribed,
    /// A live query reads it through a plain view.
    Underlying,
}

impl Usage {
    /// What a name that is used in this way stands for, and since which version. It must agree with how the name is
    /// resolved when she resumes, or she would be sent one relation's deltas while she holds another's rows.
    fn meaning(self, version: &Version, name: &str) -> Option<(Relation, CatalogVersion)> {
        match self {
            Usage::Queried => bearer(version, name).or_else(|| version.catalog.vacated_names.get(name).copied()),
            Usage::Subscribed | Usage::Underlying => meaning(version, name),
        }
    }
}

/// What a newer catalog means for a subscription.
pub(crate) enum Renewal {
    Unchanged,
    /// It can't be told yet, so nothing may be sent.
    Unknown,
    Replanned(Box<[Followed]>),
    /// As `Replanned`, where what she has followed has gone to another schema, and still runs.
    Swapped(Box<[Followed]>),
    /// Only her row filters and plans have changed, with the rows of their subqueries.
    Refiltered(Box<[Followed]>),
    Ended(Reason),
}

impl Origin {
    pub fn new(
        interest: Interest,
        queried: Vec<(String, Relation)>,
        subscribed: Vec<(String, Relation)>,
        underlying: Vec<(String, Relation)>,
        unfit: Vec<InError>,
        version: &Version,
    ) -> Origin {
        let (catalog, mut relations) = (&version.catalog, Vec::new());
        for (named, usage) in
            [(queried, Usage::Queried), (subscribed, Usage::Subscribed), (underlying, Usage::Underlying)]
        {
            relations.extend(named.into_iter().map(|(name, relation)| (name, relation, usage)));
        }
        let since = |(name, relation, usage): &(String, Relation, Usage)| {
            let named = match relation {
                _ if *usage == Usage::Underlying => None,
                Relation::View(id) if catalog.views[id].name == *name => Some(catalog.views[id].definition.named),
                _ => usage.meaning(version, name).filter(|(bearer, _)| bearer == relation).map(|(_, named)| named),
            };
            catalog.defined_in(*relation).max(named)
        };
        let defined_in = relations.iter().filter_map(since).max().unwrap_or_default();
        let mut origin = Origin {
            complete_from: interest.planner.as_ref().map_or(Epoch(0), |planner| planner.complete_from()),
            interest,
            relations,
            defined_in,
            checked: catalog.version,
            concealed_errors: Vec::new(),
            unfit,
            fed_tables: Vec::new(),
            row_filters: Box::default(),
            claims: Box::default(),
            subqueries: Box::default(),
            has_new_members: false,
            calls_functions: false,
        };
        origin.note_checked(catalog);
        origin
    }

    /// Has it be made again whenever a SQL function is created, replaced or dropped.
    pub fn depend_on_functions(&mut self, catalog: &Catalog) {
        (self.calls_functions, self.defined_in) = (true, self.defined_in.max(catalog.functions.changed));
    }

    /// Moves on to a catalog in which none of its relations has changed. What they are computed from may have.
    fn note_checked(&mut self, catalog: &Catalog) {
        self.checked = catalog.version;
        self.fed_tables = catalog.fed_tables(self.relations.iter().map(|(_, relation, _)| *relation));
        self.concealed_errors.clear();
        if catalog.row_security.is_empty() || !self.interest.planner.as_ref().is_some_and(|it| it.obeys_policies()) {
            return;
        }
        for (_, relation, _) in &self.relations {
            // A protected view is read through a live query, which takes the value out by itself.
            if let Relation::View(view) = relation
                && !catalog.is_protected(*relation)
                && catalog.derives_from_protected(*relation)
            {
                self.concealed_errors.push(*view);
            }
        }
    }

    /// Her `end`, if a view that she followed under an earlier version of the catalog has been stopped and resumed since.
    /// Its rows from before the stop are gone, so no delta leads across that.
    pub fn stop_since(&self, catalog: &Catalog, earlier: CatalogVersion) -> Option<Reason> {
        let was_resumed = |relation: &Relation| match relation {
            Relation::View(id) => catalog.views.get(id).is_some_and(|view| {
                catalog.covers_as_of(*id).max(view.definition.named) <= earlier && earlier < view.created
            }),
            // Only another pool's copy of it may have been stopped. Its `RESUME` counts as a redefinition.
            Relation::Table(_) => false,
        };
        let (name, ..) =
            self.relations.iter().find(|(_, relation, usage)| *usage != Usage::Underlying && was_resumed(relation))?;
        let message = format!("\"{name}\" was stopped after this epoch, and has been resumed");
        Some(Failure::stopped(ViewId(0), VIEW_RESUMED, &message).into())
    }

    /// Her `end`, if her request can't be resolved again because one of its names went with its schema.
    fn lapse_of_name(&self, version: &Version) -> Option<Reason> {
        let has_lapsed = |(name, relation, usage): &&(String, Relation, Usage)| {
            let exists = version.catalog.defined_in(*relation).is_some() || version.catalog.has_lapsed(name);
            *usage != Usage::Underlying && exists && usage.meaning(version, name).is_none()
        };
        let (name, ..) = self.relations.iter().find(has_lapsed)?;
        let message = format!("\"{name}\" has been renamed, and can no longer be followed under that name");
        Some(Failure::stopped(ViewId(0), VIEW_RENAMED, &message).into())
    }

    pub fn set_subquery_rows(&mut self, rows: crate::SubqueryRows) {
        self.has_new_members |= self.interest.planner.as_ref().is_some_and(|planner| planner.set_subquery_rows(rows));
    }

    /// Looks at the newest catalog, for a subscriber who holds this epoch. Unless she `holds_rows`, she is waiting for a
    /// snapshot anyway. It is safe to cancel.
    pub async fn renew(&mut self, shared: &Arc<Shared>, held: Option<Epoch>, holds_rows: bool) -> Renewal {
        let Ok(version) = shared.catalogs.newest().await else { return Renewal::Unknown };
        let is_unchanged = |(name, relation, usage): &(String, Relation, Usage)| {
            version.catalog.defined_in(*relation).is_some_and(|it| it <= self.checked)
                && (version.find(name) == Some(*relation)
                    || usage.meaning(&version, name).is_none_or(|(bearer, _)| bearer == *relation))
        };
        // A query that does not fit may lack only a function.
        let needs_functions = self.calls_functions || !self.unfit.is_empty();
        let has_other_functions = needs_functions && version.catalog.functions.changed > self.checked;
        let are_unchanged = !has_other_functions && self.relations.iter().all(is_unchanged);
        if are_unchanged && !self.has_new_members {
            self.note_checked(&version.catalog);
            return Renewal::Unchanged;
        }
        if let Some(reason) = self.lapse_of_name(&version) {
            return Renewal::Ended(reason);
        }
        let was_dropped = |(name, relation, usage): &(String, Relation, Usage)| {
            let is_it = |dropped: &Dropped| Relation::View(dropped.id) == *relation && dropped.name == *name;
            *usage != Usage::Underlying
                && version.catalog.defined_in(*relation).is_none()
                && (usage.meaning(&version, name).is_none() || version.catalog.dropped.iter().any(is_it))
        };
        if self.relations.iter().any(was_dropped) {
            return Renewal::Ended(Reason::ViewDropped);
        }
        let has_changed_schema = |(name, relation, _): &(String, Relation, Usage)| {
            let schema = |name| version.catalog.split_name(name).0.to_owned();
            version.catalog.defined_in(*relation).is_some()
                && schema(version.catalog.describe(*relation).0) != schema(name)
        };
        let is_swapped = self.unfit.is_empty() && self.relations.iter().any(has_changed_schema);
        // She may use former names even if she holds nothing yet.
        match shared.resolve(self.interest.clone(), held.or(Some(version.since)), &version, true).await {
            Ok(Resolved::Following(followed, origin)) => {
                if let Some(stop) = origin.stop_since(&version.catalog, self.checked).filter(|_| holds_rows) {
                    return Renewal::Ended(stop);
                }
                *self = *origin;
                if are_unchanged {
                    Renewal::Refiltered(followed)
                } else if is_swapped && self.unfit.is_empty() {
                    Renewal::Swapped(followed)
                } else {
                    Renewal::Replanned(followed)
                }
            }
            Err(Refusal::NoCatalog(_) | Refusal::Query { may_pass: true, .. }) => Renewal::Unknown,
            Ok(Resolved::Dropped(_)) | Err(Refusal::NoSuchView(_)) => Renewal::Ended(Reason::ViewDropped),
            Err(refusal) => Renewal::Ended(Failure::stopped(ViewId(0), refusal.code(), &refusal.to_string()).into()),
        }
    }
}

/// What a name stands for, and since which version. If no materialized view has the name, that is the view that was renamed
/// from it, if there is one.
pub(crate) fn meaning(version: &Version, name: &str) -> Option<(Relation, CatalogVersion)> {
    if let Some(former) = version.catalog.former_names.get(name) {
        return Some((Relation::View(former.view), former.named));
    }
    bearer(version, name)
}

/// The relation that has a name now, and since which version.
fn bearer(version: &Version, name: &str) -> Option<(Relation, CatalogVersion)> {
    match version.find(name)? {
        view @ Relation::View(id) => Some((view, version.catalog.views[&id].definition.named)),
        table => Some((table, CatalogVersion(0))),
    }
}
