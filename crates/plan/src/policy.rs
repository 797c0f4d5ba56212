//! Row-level security: which rows of a table or a view a reader sees.
//!
//! Tokens have their rights to names, so row security belongs to a name too, and outlives whatever has that name. Policies
//! belong to the relation whose columns they read. A relation with row security and no policy shows no rows.

use std::collections::{BTreeSet, HashMap};

use serde::{Deserialize, Serialize};

use crate::{Catalog, Plan, Relation, Value, ZoneName};

/// Why a name is in [`Catalog::row_security`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum RowSecurity {
    /// Whatever has the name is protected.
    Enabled,
    /// A plain view that reads a protected relation has the name, or had it last. The policies of that relation apply to a
    /// plain view's readers, but not to those of a table or a materialized view. So these get `Enabled` with the name.
    OfSources,
}

/// A row policy. Its condition is kept as SQL text, because it is bound again with each reader's claims.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Policy {
    /// The names of the tokens that the policy applies to. If the list is empty, it applies to all.
    pub roles: Vec<String>,
    /// The expression after `USING`.
    pub condition: String,
    /// The relation's name when the condition was written, since the condition may qualify its columns with that name.
    pub written_on: String,
    /// The time zone of the session that wrote the condition. A reader's own plays no part.
    pub time_zone: ZoneName,
    /// Whether the condition has an `IN (SELECT ..)`, so that it can't be bound without the reader's [`Members`].
    pub has_subquery: bool,
}

/// The most rows that a policy's subquery may give for one reader. They are constants in each of her plans.
pub const MEMBERS_MAX: usize = 10_000;

/// The values that the subqueries of one reader's policies give at some epoch, by the subqueries' plans.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Members {
    by_plan: HashMap<Plan, BTreeSet<Value>>,
    is_too_large: bool,
}

impl Members {
    pub fn insert(&mut self, plan: Plan, values: Vec<Value>) {
        self.is_too_large |= values.len() > MEMBERS_MAX;
        self.by_plan.insert(plan, values.into_iter().collect());
    }

    pub fn get(&self, plan: &Plan) -> Option<&BTreeSet<Value>> {
        self.by_plan.get(plan).filter(|_| !self.is_too_large)
    }

    /// Whether a subquery has more than [`MEMBERS_MAX`] rows, of which only some have been read.
    pub fn is_too_large(&self) -> bool {
        self.is_too_large
    }
}

/// The identity for which row policies are evaluated. The default has neither a role nor claims.
#[derive(Clone, Copy, Debug, Default)]
pub struct Reader<'a> {
    /// The name of the reader's token, or of the token that the reader's JWT names.
    pub role: &'a str,
    /// The claims of the reader's JWT, as JSON.
    pub claims: Option<&'a str>,
    /// A policy passes no rows unless this has the values of all its subqueries.
    pub members: Option<&'a Members>,
}

impl Reader<'_> {
    /// An administrator has no role, and sees all rows.
    pub fn obeys_policies(&self) -> bool {
        !self.role.is_empty()
    }
}

impl Catalog {
    /// Whether all but administrators see only the rows that the relation's own policies pass.
    ///
    /// A Kafka table's bad records may be anybody's rows. So they are protected with that table, whose policies pass none.
    pub fn is_protected(&self, relation: Relation) -> bool {
        let is_enabled = |relation| {
            self.defined_in(relation).is_some()
                && self.row_security.get(self.describe(relation).0) == Some(&RowSecurity::Enabled)
        };
        let mut fed = self.sources.keys().map(|table| Relation::Table(*table));
        !self.row_security.is_empty()
            && (is_enabled(relation) || fed.any(|it| self.errors_table(it) == Some(relation) && is_enabled(it)))
    }

    /// Whether only a right that spells its name out reaches the relation. See [`crate::Definition::is_withheld`].
    pub fn is_withheld(&self, relation: Relation) -> bool {
        matches!(relation, Relation::View(id) if self.views[&id].definition.is_withheld) && !self.is_protected(relation)
    }

    /// Whether the relation is protected, or is computed from one that is. Its error messages could then quote a
    /// row that the reader must not see.
    pub fn derives_from_protected(&self, relation: Relation) -> bool {
        !self.row_security.is_empty() && self.relations_behind([relation]).into_iter().any(|it| self.is_protected(it))
    }

    /// Brings [`RowSecurity::OfSources`] up to date for the names that are in use.
    pub fn note_row_security_of_sources(&mut self) {
        if self.row_security.is_empty() {
            return;
        }
        let tables = self.tables.values().map(|table| &table.name);
        for name in tables.chain(self.views.values().filter(|view| view.materialized.is_some()).map(|view| &view.name))
        {
            if let Some(security) = self.row_security.get_mut(name) {
                *security = RowSecurity::Enabled;
            }
        }
        // A view has a higher id than the views that it reads.
        let mut filtered = BTreeSet::new();
        for (id, view) in self.views.iter().filter(|(_, view)| view.materialized.is_none()) {
            if self.is_staged(Relation::View(*id)) || self.is_protected(Relation::View(*id)) {
                continue;
            }
            if view.reads.iter().any(|read| filtered.contains(read) || self.is_protected(*read)) {
                filtered.insert(Relation::View(*id));
                self.row_security.insert(view.name.clone(), RowSecurity::OfSources);
            } else {
                self.row_security.remove(&view.name);
            }
        }
    }

    /// The relations that both this catalog and `other` have, and that only one of them protects.
    pub fn protected_otherwise<'a>(&'a self, other: &'a Catalog) -> impl Iterator<Item = Relation> {
        let tables = self.tables.keys().map(|id| Relation::Table(*id));
        tables
            .chain(self.views.keys().map(|id| Relation::View(*id)))
            .filter(|it| other.defined_in(*it).is_some() && self.is_protected(*it) != other.is_protected(*it))
    }
}
