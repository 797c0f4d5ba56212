//! Which names have row security. Invariant: only `DISABLE ROW LEVEL SECURITY` turns it off, and a relation that has it
//! keeps it under any new name. So no way of putting one relation in the place of another shows a token more rows.
//!
//! A materialized view is computed from all rows. So a new one over a protected relation is *withheld* from the rights that
//! are patterns, until somebody has turned its row security on or off.

use std::collections::BTreeSet;

use freshet_plan::{Catalog, Column, Expr, Relation, RowSecurity, View, may_be_cut};
use freshet_protocol::ViewId;

use super::Definer;
use crate::bind::policy_for_any_reader;
use crate::syntax::RelationKind;
use crate::{Condition, Result};

impl Definer<'_> {
    /// Tells whether that changed anything.
    pub(super) fn set_row_security(&mut self, relation: Relation, enables: bool) -> Result<bool> {
        let (name, kind) = self.describe(relation);
        Condition::WRONG_OBJECT_TYPE.unless(kind != RelationKind::Index, format_args!("\"{name}\" is an index"))?;
        let view = if let Relation::View(id) = relation { self.catalog.views.get_mut(&id) } else { None };
        let was_withheld = view.is_some_and(|view| std::mem::take(&mut view.definition.is_withheld));
        let is_switched = match enables {
            true => self.catalog.row_security.insert(name, RowSecurity::Enabled) != Some(RowSecurity::Enabled),
            false => self.disable_row_security(&name),
        };
        Ok(was_withheld || is_switched)
    }

    /// Whether a view that is about to be added starts out withheld. One that replaces an open view stays open, unless it
    /// reads a protected relation that its predecessor did not. One that replaces a withheld view stays withheld while they
    /// have a source in common, whose row security may be off only for the moment.
    pub(super) fn must_withhold(&self, view: &View, predecessor: Option<ViewId>) -> bool {
        let catalog = &*self.catalog;
        let old = predecessor.map(|id| &catalog.views[&id]);
        let withheld = old.filter(|old| old.definition.is_withheld);
        if view.materialized.is_none() || view.index.is_some() || catalog.row_security.is_empty() && withheld.is_none()
        {
            return false;
        }
        let hidden = withheld.map(|old| self.names_behind(old)).unwrap_or_default();
        let open = old.filter(|old| old.materialized.is_some() && !old.definition.is_withheld);
        let shown = open.map(|old| self.names_behind(old)).unwrap_or_default();
        let mut sources = catalog.relations_behind(view.named_reads().iter().copied()).into_iter();
        sources.any(|it| {
            let (name, _) = catalog.describe(it);
            hidden.contains(name) || catalog.is_protected(it) && !shown.contains(name)
        })
    }

    /// The names of all that a view is computed from, some of which the present statement may have replaced.
    fn names_behind(&self, view: &View) -> BTreeSet<&str> {
        let (mut names, mut seen, mut unvisited) = (BTreeSet::new(), BTreeSet::new(), view.reads.clone());
        while let Some(relation) = unvisited.pop() {
            match relation {
                _ if !seen.insert(relation) => {}
                Relation::Table(id) => {
                    names.insert(&self.catalog.tables.get(&id).map_or_else(|| &self.truncated[&id], |it| &it.name)[..]);
                }
                Relation::View(id) => {
                    let view = self.catalog.views.get(&id).unwrap_or_else(|| &self.removed_views[&id]);
                    names.insert(&view.name[..]);
                    unvisited.extend(&view.reads);
                }
            }
        }
        names
    }

    /// Tells whether the name had row security and no relation.
    pub(super) fn disable_row_security_of_vacant(&mut self, name: &str) -> bool {
        !self.names.contains_key(name) && self.disable_row_security(name)
    }

    /// The names of the working copies lose it too, or the next deployment would bring it back with one of them.
    fn disable_row_security(&mut self, name: &str) -> bool {
        let had_it = self.catalog.row_security.remove(name).is_some();
        let is_left_over = |other: &String| had_it && is_working_copy(other, name) && !self.names.contains_key(other);
        self.catalog.row_security.retain(|other, _| !is_left_over(other));
        had_it
    }

    /// Gives the names that relations are about to get the row security of the names that they have.
    pub(super) fn pass_row_security(&mut self, names: &[(Relation, String)]) {
        let is_secured = |(relation, _): &&(Relation, String)| {
            let (old_name, kind) = self.describe(*relation);
            match self.catalog.row_security.get(&old_name) {
                Some(RowSecurity::OfSources) if kind == RelationKind::View => false,
                other => other.is_some() && kind != RelationKind::Index,
            }
        };
        let secured = Vec::from_iter(names.iter().filter(is_secured).map(|(_, it)| (it.clone(), RowSecurity::Enabled)));
        self.catalog.row_security.extend(secured);
    }

    /// A deployment builds a relation's next version under another name, and then renames it. A token whose right is a
    /// prefix could read all rows under that name meanwhile, so such a table or materialized view starts with row security.
    /// A table `reads` nothing.
    pub(super) fn secure_next_version(&mut self, name: &str, columns: &[Column], reads: &[Relation]) {
        let catalog = &*self.catalog;
        let limited = catalog.tokens.values().filter(|it| !it.rights.admin).map(|it| &it.rights.subscribe[..]);
        // Whoever has named it in a right meant that token to read it.
        let readers =
            Vec::from_iter(limited.filter(|it| catalog.covers(it, name) && !it.iter().any(|right| right == name)));
        let is_copy_of = |secured: &str| {
            let Some(&original) = self.names.get(secured) else { return false };
            let mut readers = readers.iter().filter(|rights| catalog.covers(rights, secured)).peekable();
            readers.peek().is_some()
                && (name.starts_with(secured) && could_succeed(catalog, original, columns)
                    || resembles(catalog, original, columns, reads)
                        && readers.any(|rights| !is_open(catalog, rights, reads)))
        };
        if catalog.row_security.keys().any(|it| is_working_copy(name, it) || is_copy_of(it)) {
            self.catalog.row_security.insert(name.to_owned(), RowSecurity::Enabled);
        }
    }
}

fn has_column(columns: &[Column], wanted: &Column) -> bool {
    columns.iter().any(|column| column.name == wanted.name)
}

/// Whether a view has most of the relation's columns, and shares a source with it or reads it.
fn resembles(catalog: &Catalog, relation: Relation, columns: &[Column], reads: &[Relation]) -> bool {
    let old = catalog.describe(relation).1.iter().filter(|column| !column.name.is_empty());
    let behind = |relations: &[Relation]| catalog.relations_behind(relations.iter().copied());
    2 * old.clone().filter(|old| has_column(columns, old)).count() > old.count()
        && !behind(&[relation]).is_disjoint(&behind(reads))
}

/// Whether these rights show all rows of these relations, so that no view of them has anything to reveal.
fn is_open(catalog: &Catalog, rights: &[String], relations: &[Relation]) -> bool {
    let (mut seen, mut unvisited) = (BTreeSet::new(), relations.to_vec());
    while let Some(relation) = unvisited.pop() {
        match relation {
            _ if catalog.is_protected(relation) => return false,
            Relation::View(id) if catalog.views[&id].materialized.is_none() => {
                unvisited.extend(catalog.views[&id].reads.iter().filter(|read| seen.insert(**read)));
            }
            _ if !catalog.covers(rights, catalog.describe(relation).0) => return false,
            _ => {}
        }
    }
    true
}

/// Whether these columns include those that one of the relation's policies reads, or else all of its columns.
fn could_succeed(catalog: &Catalog, relation: Relation, columns: &[Column]) -> bool {
    let old = catalog.describe(relation).1;
    let is_kept = |old: &Column| old.name.is_empty() || has_column(columns, old);
    let fits = |condition: Expr| {
        let read = Vec::from_iter(condition.columns().into_iter().filter_map(|at| old.get(at)));
        !read.is_empty() && read.into_iter().all(is_kept)
    };
    let policies = catalog.policies.get(&relation).into_iter().flat_map(|policies| policies.values());
    old.iter().all(is_kept) || policies.filter_map(|it| policy_for_any_reader(catalog, relation, it).ok()).any(fits)
}

/// Whether the name is one that dbt derives from `original`, as in `board__dbt_tmp`. It shortens the original to fit.
fn is_working_copy(name: &str, original: &str) -> bool {
    let is_full = may_be_cut(name) || name.split_once('.').is_some_and(|(_, own)| may_be_cut(own));
    name.rsplit_once("__dbt_").is_some_and(|(stem, _)| stem == original || is_full && original.starts_with(stem))
}
