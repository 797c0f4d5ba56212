//! What gateways ask. Later epochs may have run, or be half run, so everything is read as of the epoch asked about.

use std::collections::BTreeMap;
use std::ops::Range;

use freshet_plan::Catalog;
use freshet_protocol::results::{ErrorChange, Failure, Reply, Source};
use freshet_protocol::{Epoch, ViewId, ViewSet, Vnode};
use freshet_rows::Changes;
use freshet_state::State;

use crate::bag::count_of;
use crate::circuit::node_of;
use crate::lane::Lane;
use crate::ledger::Ledger;

/// A page ends with the vnode that takes it past this. A gateway holds one from every worker at once.
const PAGE_BYTES: usize = 512 << 10;

/// It costs by what this worker has to say and not by the number of views, since in a large cluster it has little.
pub fn changes(lanes: &mut [Lane], views: &ViewSet, after: Epoch, upto: Epoch) -> Reply {
    let stopped = lanes[0].stopped.keys().copied().filter(|view| views.contains(*view));
    let absent = views.difference(&lanes[0].views).chain(stopped).filter_map(|view| absence(&lanes[0], view));
    let mut absent: BTreeMap<_, _> = absent.map(|failure| (failure.view, failure)).collect();
    // A stopped table has no changes, which must not look as if nothing had changed.
    for failure in lanes[0].table_failures().filter(|failure| views.contains(failure.view)) {
        absent.insert(failure.view, failure);
    }
    account_for_moves(&mut lanes[0], views, after, upto, &mut absent);
    let running = if absent.is_empty() {
        views.clone()
    } else {
        views.iter().filter(|view| !absent.contains_key(view)).collect()
    };
    let Some(errors) = error_changes(&mut lanes[0], &running, after, upto) else { return Reply::TooOld };
    let mut changes = Vec::new();
    for lane in lanes.iter_mut().filter(|_| !running.is_empty()) {
        let Some(more) = lane.history.changes(&running, after, upto) else { return Reply::TooOld };
        changes.extend(more);
    }
    Reply::Changes { changes, failures: absent.into_values().collect(), errors }
}

/// A pool knows the changes of a view that has moved for exactly the epochs in which it computed it.
fn account_for_moves(
    lane: &mut Lane,
    views: &ViewSet,
    after: Epoch,
    upto: Epoch,
    absent: &mut BTreeMap<ViewId, Failure>,
) {
    let (catalog, ledger) = (&lane.catalog, Ledger::open(&mut lane.state, upto));
    absent.retain(|view, failure| !(failure.is_elsewhere() && ledger.was_exact(*view, after, upto)));
    let arrivals = catalog.pools.replicas.keys().copied().filter(|view| catalog.stored_as(*view) != *view);
    for view in arrivals.filter(|view| views.contains(*view) && !ledger.was_exact(*view, after, upto)) {
        absent.entry(view).or_insert_with(|| Failure::elsewhere(view));
    }
}

/// The reply to any question for a relation's rows at an epoch, if they can't be read.
pub fn refusal(lanes: &mut [Lane], source: Source, epoch: Epoch) -> Option<Reply> {
    let exists = match source {
        Source::View(view) => {
            if let Some(failure) = absence(&lanes[0], view) {
                return Some(Reply::Contents { rows: Default::default(), next: None, failure: Some(failure) });
            }
            let ledger = Ledger::open(&mut lanes[0].state, epoch);
            let Some(mut entries) = ledger.timelines.between(view, epoch, epoch) else { return Some(Reply::TooOld) };
            if let Some(cause) = entries.pop().and_then(|entry| entry.cause) {
                return Some(Reply::InError(cause.into()));
            }
            ledger.birth(view).is_some_and(|birth| birth <= epoch)
        }
        Source::Table(table) | Source::Late(table) => {
            if let Some(failure) = lanes[0].table_failures().find(|failure| failure.view.0 == table.0) {
                return Some(Reply::Contents { rows: Default::default(), next: None, failure: Some(failure) });
            }
            lanes[0].catalog.tables.contains_key(&table)
        }
    };
    (!exists || epoch < lanes[0].oldest).then_some(Reply::TooOld)
}

pub fn contents(lanes: &mut [Lane], source: Source, epoch: Epoch, from: Vnode) -> Reply {
    if let Some(refusal) = refusal(lanes, source, epoch) {
        return refusal;
    }
    let page_bytes = PAGE_BYTES / lanes.len();
    let next = lanes.iter_mut().filter_map(|lane| page_end(lane, source, from, page_bytes)).min();
    let mut rows = Changes::default();
    for lane in lanes {
        scan(&mut lane.state, &lane.catalog, source, epoch, from..next.unwrap_or(Vnode::SHARED), &mut rows);
    }
    Reply::Contents { rows: rows.into_bytes(), next, failure: None }
}

/// Adds the rows that some vnodes had at an epoch.
pub fn scan(
    state: &mut State,
    catalog: &Catalog,
    source: Source,
    epoch: Epoch,
    vnodes: Range<Vnode>,
    rows: &mut Changes,
) {
    let visit = |_, key: &[u8], value: &[u8]| match source {
        Source::Table(_) => rows.push(value, 1),
        Source::View(_) | Source::Late(_) => rows.push(key, count_of(value)),
    };
    let (tables, wanted) = (state.tables(node_of(catalog, source), epoch), |vnode| vnodes.contains(&vnode));
    tables.map(0).scan_at(epoch, wanted, visit);
    // A view with a key has its rows here instead. An index is never scanned, so each entry is just a row.
    tables.index(0).scan_at(epoch, wanted, |_, _, row, count| rows.push(row, count));
}

/// Judged by the present rows, which are about those of any epoch that can still be read.
fn page_end(lane: &mut Lane, source: Source, from: Vnode, page_bytes: usize) -> Option<Vnode> {
    let tables = lane.state.tables(node_of(&lane.catalog, source), Epoch(0));
    let (rows, by_key, mut bytes) = (tables.map(0), tables.index(0), 0);
    rows.vnodes().into_iter().chain(by_key.vnodes()).filter(|vnode| *vnode >= from).find(|vnode| {
        let full = bytes >= page_bytes;
        bytes += (rows.size(*vnode) + by_key.size(*vnode)) as usize;
        full
    })
}

/// The errors in force at `after`, and their changes up to `upto`. `None` if some of that has been forgotten.
fn error_changes(first_lane: &mut Lane, views: &ViewSet, after: Epoch, upto: Epoch) -> Option<Vec<ErrorChange>> {
    let (timelines, mut changes) = (Ledger::open(&mut first_lane.state, upto).timelines, Vec::new());
    for view in timelines.views().into_iter().filter(|view| views.contains(*view)) {
        let entries = timelines.between(view, after, upto)?.into_iter();
        let entries = entries.filter(|entry| entry.epoch > after || entry.cause.is_some());
        changes.extend(entries.map(|entry| ErrorChange {
            epoch: entry.epoch,
            view,
            error: entry.cause.map(Into::into),
        }));
    }
    Some(changes)
}

/// Why nothing at all can be said of a view. That must never look like "no change".
fn absence(lane: &Lane, view: ViewId) -> Option<Failure> {
    if lane.catalog.pools.elsewhere.contains(&view) {
        return Some(Failure::elsewhere(view));
    }
    // A gateway may know of a view before this worker has come to its first epoch.
    if view.0 < lane.catalog.next_id && !lane.views.contains(view) {
        return Some(Failure::dropped(view));
    }
    lane.stopped.get(&view).cloned()
}
