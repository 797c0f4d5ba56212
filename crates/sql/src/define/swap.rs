//! Applies a request that replaces materialized views in two versions of the catalog, so that readers are never without
//! them. A request that moves a view beside other DDL or writes takes the same way, since the move may fail. So does one that
//! gives a new view to a sink without a snapshot, which could not tell the backfill from the request's own writes.
//!
//! The first version only *stages* the request's new tables and views beside the old ones; see [`PendingSwap`]. Once
//! they are backfilled, the second version applies the whole request, which gives them their names and removes the old
//! ones. The catalog has all that the second step needs, so any gateway can take it.
//!
//! The second step must make exactly the staged tables and views, under the same ids, and may change only what the first
//! step meant to change. Otherwise the request is given up, and the old views remain.

use std::collections::{BTreeMap, BTreeSet};

use freshet_plan::{
    Catalog, Column, GivenUp, PendingSwap, Relation, StagedMove, Stops, Table, View, assigned_pools, staged_name,
};
use freshet_protocol::{CatalogVersion, Name, TableId, ViewId};

use super::Definer;
use crate::{Condition, Error, Result, Statement, parse_stored};

/// What a request has done or staged, by id, since it may also have changed the names.
#[derive(Clone, Debug, Default)]
pub struct Defined {
    pub has_changed: bool,
    /// The stopped tables that it resumes.
    pub resumed: BTreeSet<TableId>,
    /// The views whose pools it sets, even to what they were.
    pub placed: BTreeSet<ViewId>,
    /// The origins of the views that `RESUME CASCADE` leaves to the caller, to be resumed one by one in this order.
    pub to_resume: Vec<ViewId>,
    /// The tables of whose past some name would cover less, each with one such name. The caller must
    /// refuse the request if rows of one of them are past its retention or its history.
    pub history_at_stake: BTreeMap<TableId, String>,
    /// Each view that replaces another, with the origin of the first that it stands in for.
    pub predecessors: BTreeMap<ViewId, ViewId>,
}

impl Defined {
    /// As [`crate::define`], with all that the statements have done.
    pub fn without_staging(catalog: &mut Catalog, statements: &[Statement]) -> Result<Defined> {
        let mut definer = Definer::new(catalog);
        let has_changed = definer.apply_all(statements)?;
        let Definer { resumed, placed, to_resume, history_at_stake, predecessors, .. } = definer;
        Ok(Defined { has_changed, resumed, placed, to_resume, history_at_stake, predecessors })
    }

    /// As [`define_request`]. If the transaction `has_writes`, those must fail with a move that fails.
    pub fn of_transaction(
        catalog: &mut Catalog,
        statements: &[Statement],
        stops: &Stops,
        has_writes: bool,
    ) -> Result<Defined> {
        let request = Request { statements, stops, has_writes };
        if catalog.pending.is_empty() {
            apply_or_stage(catalog, request)
        } else {
            define_beside_swaps(catalog, request)
        }
    }
}

#[derive(Clone, Copy)]
struct Request<'a> {
    statements: &'a [Statement],
    stops: &'a Stops,
    has_writes: bool,
}

/// As [`define_request`] where nothing is stopped. Returns whether anything changed.
pub fn define_or_stage(catalog: &mut Catalog, statements: &[Statement]) -> Result<bool> {
    Ok(define_request(catalog, statements, &Stops::default())?.has_changed)
}

/// As [`crate::define`], but statements that replace a materialized view are staged: they then join [`Catalog::pending`], and
/// take effect with [`swap`].
///
/// While swaps are pending, only `DROP`, corrections of a view that spins, and requests that are independent of them are
/// taken. Others fail with [`Condition::SWAP_PENDING`].
pub fn define_request(catalog: &mut Catalog, statements: &[Statement], stops: &Stops) -> Result<Defined> {
    Defined::of_transaction(catalog, statements, stops, false)
}

fn apply_or_stage(catalog: &mut Catalog, Request { statements, stops, has_writes }: Request) -> Result<Defined> {
    let may_replace = statements.iter().any(|it| !it.only_creates() && !is_drop(it) || it.tag() == "CREATE SINK");
    let before = may_replace.then(|| catalog.clone());
    let mut definer = Definer::new(catalog);
    definer.stops = stops.clone();
    let has_changed = definer.apply_all(statements)?;
    let Definer { successors, stopped_before, resumed, placed, to_resume, history_at_stake, predecessors, .. } =
        definer;
    if let Some(before) = before {
        let moves = moves(&before, catalog, &placed);
        let may_fail_alone = (statements.len() > 1 || has_writes)
            && moves.values().any(|StagedMove { from, to }| !assigned_pools(from).is_subset(&assigned_pools(to)));
        let for_sinks = catalog.sinks.beginning_without_snapshot(catalog.version).flat_map(|sink| &sink.views);
        let sink_awaits_view = for_sinks.map(|it| it.view.0).max() >= Some(before.next_id);
        if may_fail_alone || sink_awaits_view || successors.iter().any(|view| catalog.views.contains_key(view)) {
            let is_moving = moves.keys().any(|view| before.pools.moves.contains_key(view));
            Condition::SWAP_PENDING.unless(!is_moving, "another request is moving the view")?;
            check_histories_exist(&before, catalog)?;
            let pending = PendingSwap {
                version: catalog.version,
                statements: statements.iter().map(|statement| statement.sql().to_owned()).collect(),
                time_zones: statements.iter().map(|statement| statement.time_zone().clone()).collect(),
                search_paths: statements.iter().map(|statement| statement.search_path.clone()).collect(),
                runner: None,
                stops: stops.clone(),
                first_id: before.next_id,
                end_id: catalog.next_id,
                staged: BTreeSet::new(),
                changed: changed(&before, catalog).collect(),
                widened: Vec::new(),
                moves,
                stopped_before,
            };
            let after = std::mem::replace(catalog, before);
            stage(catalog, after, pending);
        }
    }
    Ok(Defined { has_changed, resumed, placed, to_resume, history_at_stake, predecessors })
}

/// A staged view is backfilled before its request takes effect, and a history can't be staged, since none can be taken back.
fn check_histories_exist(before: &Catalog, after: &Catalog) -> Result<()> {
    for (id, view) in after.views.range(ViewId(before.next_id)..) {
        let mut read = after.forgetful_tables(*id).filter_map(|table| before.tables.get(&table));
        if let Some(Table { name, .. }) = read.find(|table| table.key.is_some() && table.history.is_none()) {
            return Err(Condition::NOT_IN_PREREQUISITE_STATE
                .error(format!("view \"{}\" would be built before \"{name}\" has its history", view.name))
                .hint("Give the table its history in an earlier transaction."));
        }
    }
    Ok(())
}

fn is_drop(statement: &Statement) -> bool {
    statement.tag().starts_with("DROP")
}

/// Those of the `placed` views that are in both catalogs, with different pools.
fn moves(before: &Catalog, after: &Catalog, placed: &BTreeSet<ViewId>) -> BTreeMap<ViewId, StagedMove> {
    let pools = |catalog: &Catalog, view| Some(catalog.views.get(&view)?.materialized.as_ref()?.pools.clone());
    let staged = |&view: &ViewId| Some((view, StagedMove { from: pools(before, view)?, to: pools(after, view)? }));
    placed.iter().filter_map(staged).filter(|(_, it)| it.from != it.to).collect()
}

/// The tables and views of `before` that `after` lacks, or defines otherwise.
fn changed<'a>(before: &'a Catalog, after: &'a Catalog) -> impl Iterator<Item = Relation> {
    let tables = before.tables.iter().filter(|(id, table)| after.tables.get(id) != Some(table));
    let views = before.views.iter().filter(|(id, view)| after.views.get(id) != Some(view));
    tables.map(|(id, _)| Relation::Table(*id)).chain(views.map(|(id, _)| Relation::View(*id)))
}

/// Applies the statements that are allowed while a swap is pending. `DROP` is among them because it may be the only way
/// out of a backfill that never ends. If the swap can't be made after them, it is given up.
fn define_beside_swaps(catalog: &mut Catalog, request @ Request { statements, .. }: Request) -> Result<Defined> {
    let is_harmless = |statement: &Statement| is_drop(statement) || statement.tag() == "CREATE TABLE";
    if !statements.iter().all(is_harmless) {
        return define_if_independent(catalog, request)
            .or_else(|| define_as_correction(catalog, request))
            .ok_or_else(|| Condition::SWAP_PENDING.error("another request is replacing views"));
    }
    let has_changed = crate::define(catalog, statements)?;
    for request in Vec::from_iter(catalog.pending.iter().map(|pending| pending.version)) {
        if has_changed && let Err(error) = swap_request(&mut catalog.clone(), request) {
            abandon_swap(catalog, request, GivenUp::Request(error.message));
        }
    }
    Ok(Defined { has_changed, ..Defined::default() })
}

/// Gives up the pending requests that the statements [correct](corrected_view), if nothing else is then in their way.
fn define_as_correction(catalog: &mut Catalog, request: Request) -> Option<Defined> {
    let (version, name) =
        catalog.pending.iter().find_map(|it| Some((it.version, corrected_view(catalog, it, request)?)))?;
    let (mut after, reason) = (catalog.clone(), format!("a later request has given \"{name}\" another query"));
    abandon_swap(&mut after, version, GivenUp::Request(reason));
    let defined = Defined::of_transaction(&mut after, request.statements, request.stops, request.has_writes).ok()?;
    *catalog = after;
    Some(Defined { has_changed: true, ..defined })
}

/// A view of the pending request that keeps its fork behind or is read by one that does, and for which the later request has
/// another query.
fn corrected_view<'a>(catalog: &'a Catalog, pending: &PendingSwap, later: Request) -> Option<&'a str> {
    let stuck = later.stops.stuck.iter().copied().map(Relation::View).filter(|it| pending.staged.contains(it));
    let suspects = &catalog.relations_behind(stuck) & &pending.staged;
    suspects.first()?;
    let mut after = catalog.clone();
    abandon_swap(&mut after, pending.version, GivenUp::Request(String::new()));
    let mut definer = Definer::new(&mut after);
    definer.stops = later.stops.clone();
    definer.apply_all(later.statements).ok()?;
    suspects.into_iter().find_map(|suspect| {
        let Relation::View(view) = suspect else { return None };
        let name = catalog.name_after_swap(view);
        (*definer.written_queries.get(name)? != catalog.views[&view].sql).then_some(name)
    })
}

/// Whether two catalogs differ, and only in who may see or write what.
fn differ_in_access(before: &Catalog, after: &Catalog) -> bool {
    let Catalog { tokens, policies, row_security, redefined, .. } = after.clone();
    before != after && *after == Catalog { tokens, policies, row_security, redefined, ..before.clone() }
}

/// Applies or stages the statements, if they and each pending request mean the same whichever comes first.
///
/// Policies and rights only have to fit the pending views too. They pass to those at the swap, and must not wait for it.
fn define_if_independent(catalog: &mut Catalog, request @ Request { statements, .. }: Request) -> Option<Defined> {
    let mut after = catalog.clone();
    let defined = apply_or_stage(&mut after, request).ok()?;
    let own = after.pending.get(catalog.pending.len());
    let mut changes = own.map_or_else(|| changed(catalog, &after).collect(), |own| own.changed.clone());
    changes.extend(defined.resumed.iter().copied().map(Relation::Table));
    let made = after.views.range(ViewId(catalog.next_id)..).map(|(id, _)| Relation::View(*id));
    let reads = after.relations_behind(made.chain(changes.iter().copied()));
    let is_about_access = differ_in_access(catalog, &after);
    for pending in &catalog.pending {
        let is_in_its_way = !changes.is_disjoint(&catalog.relations_behind(&pending.staged | &pending.changed))
            || names_any(catalog, &parse_stored(pending).ok()?, &changes)
            // A transaction's writes are encoded for the tables as they were.
            || pending.runner.is_some() && changes.iter().any(|it| matches!(it, Relation::Table(_)));
        let depends_on_it = !is_about_access && names_any(catalog, statements, &pending.changed)
            || own.is_some() && !reads.is_disjoint(&pending.changed)
            // A table that is being widened has columns that may be taken back.
            || pending.widened.iter().any(|(table, _)| reads.contains(&Relation::Table(*table)));
        if is_in_its_way || depends_on_it {
            return None;
        }
        let (theirs, own) = (Some(pending.version), own.map(|own| own.version));
        for order in [[theirs, own]].into_iter().chain(own.map(|_| [own, theirs])) {
            let mut swapped = after.clone();
            order.into_iter().flatten().try_for_each(|request| swap_request(&mut swapped, request)).ok()?;
        }
    }
    *catalog = after;
    Some(defined)
}

fn names_any(catalog: &Catalog, statements: &[Statement], relations: &BTreeSet<Relation>) -> bool {
    let words: BTreeSet<_> = statements.iter().flat_map(Statement::words).collect();
    let is_named = |it: &Relation| {
        catalog.defined_in(*it).is_some() && words.contains(catalog.split_name(catalog.describe(*it).0).1)
    };
    relations.iter().any(is_named)
}

/// Adds to the catalog what is new in `after`, which is the catalog as the statements leave it.
fn stage(catalog: &mut Catalog, after: Catalog, mut pending: PendingSwap) {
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
    for (view, StagedMove { from, to }) in &pending.moves {
        set_pools(catalog, *view, (&assigned_pools(from) | &assigned_pools(to)).into_iter().collect());
    }
    catalog.left_stopped.extend(after.left_stopped);
    catalog.origins.extend(after.origins);
    catalog.enums.extend(after.enums);
    catalog.next_id = after.next_id;
    catalog.pending.push(pending);
}

fn set_pools(catalog: &mut Catalog, view: ViewId, pools: Vec<Name>) {
    if let Some(materialized) = catalog.views.get_mut(&view).and_then(|view| view.materialized.as_mut()) {
        materialized.pools = pools;
    }
}

/// As [`swap_request`], for the request that was staged last.
pub fn swap(catalog: &mut Catalog) -> Result<()> {
    swap_request(catalog, catalog.pending.last().expect("a swap is pending").version)
}

fn take_pending(catalog: &mut Catalog, request: CatalogVersion) -> PendingSwap {
    catalog.pending.extract_if(.., |pending| pending.version == request).next().expect("the request is pending")
}

/// Applies a pending request, whose views must have been backfilled. After an error the caller must discard the
/// catalog.
///
/// The statements take the same ids as when they were staged, so the views that they create are the backfilled ones.
pub fn swap_request(catalog: &mut Catalog, request: CatalogVersion) -> Result<()> {
    let pending = take_pending(catalog, request);
    let (tables, views) = take_staged(catalog, &pending);
    for (id, width) in &pending.widened {
        if let Some(table) = catalog.tables.get_mut(id) {
            let added = &mut table.alterations.added;
            added.truncate(added.len() - table.columns.drain(*width..).count());
        }
    }
    for (view, staged) in &pending.moves {
        set_pools(catalog, *view, staged.from.clone());
    }

    let statements = parse_stored(&pending)?;
    let before = catalog.clone();
    if pending.first_id < pending.end_id {
        catalog.next_id = pending.first_id;
    }
    let mut definer = Definer::new(catalog);
    definer.first_id = pending.first_id;
    definer.taken_ids = pending.end_id..before.next_id;
    definer.request = pending.version;
    definer.stops = pending.stops.clone();
    definer.apply_all(&statements)?;
    if catalog.next_id != before.next_id || !changed(&before, catalog).all(|it| pending.changed.contains(&it)) {
        return Err(overtaken());
    }
    catalog.sinks.halt_foreign_runs(&before.sinks, pending.version);
    adopt(catalog, tables, views, &pending)
}

fn overtaken() -> Error {
    Condition::NOT_IN_PREREQUISITE_STATE.error("another request has dropped or created something that it depends on")
}

/// Checks that the statements have created exactly what was staged, and gives the views the plans that they were
/// backfilled with.
fn adopt(
    catalog: &mut Catalog,
    mut tables: BTreeMap<TableId, Table>,
    mut views: BTreeMap<ViewId, View>,
    pending: &PendingSwap,
) -> Result<()> {
    for (id, table) in catalog.tables.range(TableId(pending.first_id)..TableId(pending.end_id)) {
        let mut staged = tables.remove(id).ok_or_else(overtaken)?;
        staged.alterations.version = table.alterations.version;
        if staged != (Table { name: staged_name(&table.name, id.0), ..table.clone() }) {
            return Err(overtaken());
        }
    }
    for (id, view) in catalog.views.range_mut(ViewId(pending.first_id)..ViewId(pending.end_id)) {
        let same = |built: &View| (&built.sql, &built.reads, &built.columns) == (&view.sql, &view.reads, &view.columns);
        let built = views.remove(id).filter(same).ok_or_else(overtaken)?;
        view.created = built.created;
        view.materialized = built.materialized;
    }
    if tables.is_empty() && views.is_empty() { Ok(()) } else { Err(overtaken()) }
}

/// Gives a pending request up, and records the reason for whoever waits for it. Columns that the request added remain
/// as dropped columns, since stored rows may have them.
pub fn abandon_swap(catalog: &mut Catalog, request: CatalogVersion, reason: GivenUp) {
    let pending = take_pending(catalog, request);
    take_staged(catalog, &pending);
    for (view, staged) in pending.moves {
        catalog.restore_pools(view, staged.from);
    }
    catalog.note_given_up(pending.version, reason);
}

fn take_staged(catalog: &mut Catalog, pending: &PendingSwap) -> (BTreeMap<TableId, Table>, BTreeMap<ViewId, View>) {
    catalog.left_stopped.retain(|id, _| !pending.staged.contains(&Relation::View(*id)));
    catalog.origins.retain(|id, _| !pending.staged.contains(&Relation::View(*id)));
    let tables = catalog.tables.extract_if(.., |id, _| pending.staged.contains(&Relation::Table(*id)));
    let views = catalog.views.extract_if(.., |id, _| pending.staged.contains(&Relation::View(*id)));
    (tables.collect(), views.collect())
}
