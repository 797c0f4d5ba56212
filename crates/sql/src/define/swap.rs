//! Applies a request that replaces materialized views in two versions of the catalog, so that readers are never without
//! them.
//!
//! The first version only *stages* the request's new tables and views beside the old ones; see [`PendingSwap`]. Once
//! they are backfilled, the second version applies the whole request, which gives them their names and removes the old
//! ones. The catalog has all that the second step needs, so any gateway can take it. If that step fails, the old views
//! remain.

use std::collections::BTreeMap;

use freshet_plan::{Catalog, Column, PendingSwap, Relation, View};

use super::Definer;
use crate::{Condition, Result, Statement, parse};

/// As [`crate::define`], but statements that replace a materialized view are staged: they then set [`Catalog::pending`], and
/// take effect with [`swap`].
///
/// While a swap is pending, only `DROP` and `CREATE TABLE` are applied. Others fail with [`Condition::SWAP_PENDING`].
pub fn define_or_stage(catalog: &mut Catalog, statements: &[Statement]) -> Result<bool> {
    if catalog.pending.is_some() {
        return define_beside_swap(catalog, statements);
    }
    let may_replace = statements.iter().any(|statement| !statement.only_creates() && !is_drop(statement));
    let before = may_replace.then(|| catalog.clone());
    let mut definer = Definer::new(catalog);
    let has_changed = definer.apply_all(statements)?;
    let successors = definer.successors;
    if let Some(before) = before.filter(|_| successors.iter().any(|view| catalog.views.contains_key(view))) {
        let after = std::mem::replace(catalog, before);
        stage(catalog, after, statements);
    }
    Ok(has_changed)
}

fn is_drop(statement: &Statement) -> bool {
    statement.tag().starts_with("DROP")
}

/// Applies the statements that are allowed while a swap is pending. `DROP` is among them because it may be the only way
/// out of a backfill that never ends. If it removes anything that is staged, the swap is abandoned.
fn define_beside_swap(catalog: &mut Catalog, statements: &[Statement]) -> Result<bool> {
    let is_harmless = |statement: &Statement| is_drop(statement) || statement.tag() == "CREATE TABLE";
    Condition::SWAP_PENDING.unless(statements.iter().all(is_harmless), "another request is replacing views")?;
    let has_changed = crate::define(catalog, statements)?;
    let exists = |relation: &Relation| match relation {
        Relation::Table(id) => catalog.tables.contains_key(id),
        Relation::View(id) => catalog.views.contains_key(id),
    };
    if catalog.pending.as_ref().is_some_and(|pending| !pending.staged.iter().all(exists)) {
        abandon_swap(catalog);
    }
    Ok(has_changed)
}

/// Adds to the catalog what is new in `after`, which is the catalog as the statements leave it.
fn stage(catalog: &mut Catalog, after: Catalog, statements: &[Statement]) {
    let mut pending = PendingSwap {
        version: catalog.version,
        statements: statements.iter().map(|statement| statement.sql().to_owned()).collect(),
        first_id: catalog.next_id,
        staged: Default::default(),
        widened: Vec::new(),
    };
    for (id, mut table) in after.tables {
        match catalog.tables.get_mut(&id) {
            Some(old) if old.columns.len() < table.columns.len() => {
                let width = old.columns.len();
                old.columns
                    .extend(table.columns[width..].iter().map(|column| Column { name: String::new(), ty: column.ty }));
                old.alterations.added = table.alterations.added;
                pending.widened.push((id, width));
            }
            Some(_) => {}
            None => {
                table.name = staged_name(&table.name, id.0);
                catalog.tables.insert(id, table);
                pending.staged.insert(Relation::Table(id));
            }
        }
    }
    for (id, view) in after.views.into_iter().filter(|(id, _)| id.0 >= pending.first_id) {
        catalog.views.insert(id, View { name: staged_name(&view.name, id.0), ..view });
        pending.staged.insert(Relation::View(id));
    }
    catalog.next_id = after.next_id;
    catalog.pending = Some(pending);
}

fn staged_name(name: &str, id: u32) -> String {
    format!("{name}$new{id}")
}

/// A view's name, or if it is staged, the one that the swap will give it.
pub fn name_after_swap(catalog: &Catalog, view: freshet_protocol::ViewId) -> &str {
    let name = &catalog.views[&view].name;
    name.strip_suffix(&staged_name("", view.0)).filter(|_| catalog.is_staged(Relation::View(view))).unwrap_or(name)
}

/// Applies the pending request, whose views must have been backfilled. After an error the caller must discard the
/// catalog.
///
/// The statements take the same ids as when they were staged, so the views that they create are the backfilled ones.
pub fn swap(catalog: &mut Catalog) -> Result<()> {
    let pending = catalog.pending.clone().expect("a swap is pending");
    let mut built = catalog.views.clone();
    built.retain(|id, _| pending.staged.contains(&Relation::View(*id)));
    abandon_swap(catalog);
    for (id, width) in &pending.widened {
        if let Some(table) = catalog.tables.get_mut(id) {
            let added = &mut table.alterations.added;
            added.truncate(added.len() - table.columns.drain(*width..).count());
        }
    }

    let statements: Vec<_> = pending.statements.iter().map(|sql| parse(sql)).collect::<Result<_>>()?;
    let next_id = std::mem::replace(&mut catalog.next_id, pending.first_id);
    crate::define(catalog, &statements.concat())?;
    catalog.next_id = catalog.next_id.max(next_id);
    adopt(catalog, built, pending.first_id)
}

/// Checks that the statements have created exactly the views that were backfilled, and gives them the plans that they
/// were backfilled with.
fn adopt(catalog: &mut Catalog, mut built: BTreeMap<freshet_protocol::ViewId, View>, first_id: u32) -> Result<()> {
    let differs = || Condition::NOT_IN_PREREQUISITE_STATE.error("something that it depends on was dropped meanwhile");
    for (id, view) in catalog.views.iter_mut().filter(|(id, _)| id.0 >= first_id) {
        let same = |built: &View| (&built.sql, &built.reads, &built.columns) == (&view.sql, &view.reads, &view.columns);
        let built = built.remove(id).filter(same).ok_or_else(differs)?;
        view.created = built.created;
        view.materialized = built.materialized;
    }
    if built.is_empty() { Ok(()) } else { Err(differs()) }
}

/// Removes everything that is staged. Columns that the request added remain as dropped columns, since stored rows may
/// have them.
pub fn abandon_swap(catalog: &mut Catalog) {
    let staged = catalog.pending.take().map(|pending| pending.staged).unwrap_or_default();
    catalog.tables.retain(|id, _| !staged.contains(&Relation::Table(*id)));
    catalog.views.retain(|id, _| !staged.contains(&Relation::View(*id)));
}
