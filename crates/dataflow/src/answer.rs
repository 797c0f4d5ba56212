//! What gateways ask. Later epochs may have run, or be half run, so everything is read as of the epoch asked about.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use foldhash::HashMap;
use freshet_plan::NodeId;
use freshet_protocol::results::{ChangeSize, ErrorChange, Failure, OnError, Reply, Source};
use freshet_protocol::{Epoch, ViewId, ViewSet, Vnode};
use freshet_rows::Changes;
use freshet_rows::lookup::Sieve;
use freshet_state::State;

use crate::bag::count_of;
use crate::circuit::{keeps_table, node_of};
use crate::history::Logged;
use crate::lane::Lane;
use crate::ledger::Ledger;
use crate::unfinished::changes::Unjournaled;

/// A page ends with the vnode that takes it past this. A gateway holds one from every worker at once.
const PAGE_BYTES: usize = 512 << 10;
/// A page of which little passes a sieve goes on until it has read this many pages' worth, which takes a few milliseconds.
/// Rows on disk take far longer, and each stage of an epoch may wait for a page, so of those it reads only one page's worth.
const SIEVED_PAGES_MAX: usize = 16;

/// It costs by what this worker has to say and not by the number of views, since in a large cluster it has little.
pub fn changes(lanes: &mut [Lane], views: &ViewSet, after: Epoch, upto: Epoch, bytes_max: u64) -> Reply {
    let absent = absent_views(&mut lanes[0], views, after, upto);
    let running = if absent.is_empty() {
        views.clone()
    } else {
        views.iter().filter(|view| !absent.contains_key(view)).collect()
    };
    let Some(errors) = error_changes(&mut lanes[0], &running, after, upto) else { return Reply::TooOld };
    let Some(mut logged) = logged_changes(lanes, &running, after, upto) else { return Reply::TooOld };
    let left_out = leave_out_largest(&mut logged, bytes_max);
    let Some(changes) = Logged::copy_all(&logged) else { return Reply::TooOld };
    Reply::Changes { changes, failures: absent.into_values().collect(), errors, left_out }
}

/// `from` counts the logged bytes that earlier pages have covered.
pub fn changes_page(lanes: &mut [Lane], view: ViewId, after: Epoch, upto: Epoch, from: u64, bytes_max: u64) -> Reply {
    let views = [view].into_iter().collect();
    if !absent_views(&mut lanes[0], &views, after, upto).is_empty() {
        return Reply::TooOld;
    }
    let Some(logged) = logged_changes(lanes, &views, after, upto) else { return Reply::TooOld };
    let (mut page, mut position, mut start) = (Vec::new(), from, 0);
    let page_end = from.saturating_add(bytes_max.max(1));
    for whole in logged {
        let end = start + whole.bytes() as u64;
        if position < end.min(page_end) {
            let part = whole.part((position - start) as usize, (page_end - position) as usize);
            position += part.bytes() as u64;
            page.push(part);
        }
        start = end;
    }
    let Some(changes) = Logged::copy_all(&page) else { return Reply::TooOld };
    Reply::ChangesPage { changes, next: (position < start).then_some(position) }
}

pub fn keep_changes(lanes: &mut [Lane], view: ViewId, epoch: Epoch) -> Reply {
    let is_here =
        absent_views(&mut lanes[0], &[view].into_iter().collect(), Epoch(epoch.0.saturating_sub(1)), epoch).is_empty();
    if is_here && lanes.iter_mut().all(|lane| lane.history.keep(view, epoch)) { Reply::Kept } else { Reply::TooOld }
}

/// The changes in all lanes' logs. `None` if some have been forgotten.
fn logged_changes<'a>(lanes: &'a mut [Lane], views: &ViewSet, after: Epoch, upto: Epoch) -> Option<Vec<Logged<'a>>> {
    let mut logged = Vec::new();
    for lane in lanes.iter_mut().filter(|_| !views.is_empty()) {
        logged.extend(lane.history.changes(views, after, upto)?);
    }
    Some(logged)
}

/// Removes the views with the most changes until the rest fit, and returns the sizes of what it has removed.
fn leave_out_largest(logged: &mut Vec<Logged>, bytes_max: u64) -> Vec<ChangeSize> {
    let mut total: u64 = logged.iter().map(|changes| changes.bytes() as u64).sum();
    if total <= bytes_max {
        return Vec::new();
    }
    let mut by_view = BTreeMap::<ViewId, u64>::new();
    for changes in logged.iter() {
        *by_view.entry(changes.view).or_default() += changes.bytes() as u64;
    }
    let mut by_size: Vec<_> = by_view.into_iter().collect();
    by_size.sort_by_key(|(_, bytes)| *bytes);
    let mut left_out = BTreeSet::new();
    while let Some((view, bytes)) = by_size.pop_if(|_| total > bytes_max) {
        left_out.insert(view);
        total -= bytes;
    }
    let size = |changes: Logged| ChangeSize { epoch: changes.epoch, view: changes.view, bytes: changes.bytes() as u64 };
    logged.extract_if(.., |changes| left_out.contains(&changes.view)).map(size).collect()
}

/// Those of the views whose changes in `after + 1 ..= upto` this team can't give, each with the reason.
fn absent_views(lane: &mut Lane, views: &ViewSet, after: Epoch, upto: Epoch) -> BTreeMap<ViewId, Failure> {
    let stopped = lane.stopped.keys().copied().filter(|view| views.contains(*view));
    let absent = views.difference(&lane.views).chain(stopped).filter_map(|view| absence(lane, view));
    let mut absent: BTreeMap<_, _> = absent.map(|failure| (failure.view, failure)).collect();
    // A stopped table has no changes, which must not look as if nothing had changed.
    for failure in lane.table_failures().filter(|failure| views.contains(failure.view)) {
        absent.insert(failure.view, failure);
    }
    account_for_moves(lane, views, after, upto, &mut absent);
    absent
}

/// A team knows the changes of a view that has moved for exactly the epochs in which it computed it. So it is with a view
/// that another team may have built sooner.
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
    let arrivals = arrivals.chain(catalog.replicated.iter().copied());
    for view in arrivals.filter(|view| views.contains(*view) && !ledger.was_exact(*view, after, upto)) {
        absent.entry(view).or_insert_with(|| Failure::elsewhere(view));
    }
}

/// The reply to any question for a relation's rows at an epoch, if they can't be read.
pub fn refusal(lanes: &mut [Lane], source: Source, epoch: Epoch, on_error: OnError) -> Option<Reply> {
    let exists = match source {
        Source::View(view) => {
            if let Some(failure) = absence(&lanes[0], view) {
                return Some(Reply::Contents { rows: Default::default(), next: None, failure: Some(failure) });
            }
            let ledger = Ledger::open(&mut lanes[0].state, epoch);
            let Some(mut entries) = ledger.timelines.between(view, epoch, epoch) else { return Some(Reply::TooOld) };
            if let Some(cause) = entries.pop().and_then(|entry| entry.cause)
                && on_error == OnError::Refuse
            {
                return Some(Reply::InError(cause.into()));
            }
            ledger.birth(view).is_some_and(|birth| birth <= epoch)
        }
        Source::Table(table) | Source::Late(table) => {
            if let Some(failure) = lanes[0].table_failures().find(|failure| failure.view.0 == table.0) {
                return Some(Reply::Contents { rows: Default::default(), next: None, failure: Some(failure) });
            }
            keeps_table(&lanes[0].catalog, table)
        }
    };
    (!exists || epoch < lanes[0].state.oldest().whole_epoch()).then_some(Reply::TooOld)
}

pub fn contents(
    lanes: &mut [Lane],
    (source, sieve): (Source, Option<&[u8]>),
    epoch: Epoch,
    from: Vnode,
    on_error: OnError,
    bytes_max: u64,
) -> Reply {
    if let Some(refusal) = refusal(lanes, source, epoch, on_error) {
        return refusal;
    }
    let (rows, next) = match sieve.map(Sieve::decode) {
        None => {
            let mut rows = Changes::default();
            let next = scan_page(lanes, source, epoch, from, |row, count| rows.push(row, count));
            (rows, next)
        }
        Some(None) => return Reply::TooOld,
        Some(Some(sieve)) => {
            let (mut page, mut next) = (sieve.page(), Some(from));
            let is_on_disk = |lane: &mut Lane| lane.state.tables(node_of(&lane.catalog, source), epoch).have_spilled();
            let pages_max = if lanes.iter_mut().any(is_on_disk) { 1 } else { SIEVED_PAGES_MAX };
            for _ in 0..pages_max {
                let Some(from) = next.filter(|_| page.bytes() < PAGE_BYTES) else { break };
                next = scan_page(lanes, source, epoch, from, |row, count| page.offer(row, count));
            }
            (page.finish(), next)
        }
    };
    match rows.as_bytes().len() as u64 {
        bytes if bytes > bytes_max => Reply::LargePage(bytes),
        _ => Reply::Contents { rows: rows.into_bytes(), next, failure: None },
    }
}

/// Visits the rows of one page, and returns where the next begins.
fn scan_page(
    lanes: &mut [Lane],
    source: Source,
    epoch: Epoch,
    from: Vnode,
    mut take: impl FnMut(&[u8], i64),
) -> Option<Vnode> {
    let page_bytes = PAGE_BYTES / lanes.len();
    let next = lanes.iter_mut().filter_map(|lane| page_end(lane, source, epoch, from, page_bytes)).min();
    for lane in lanes {
        let (node, vnodes) = (node_of(&lane.catalog, source), from..next.unwrap_or(Vnode::SHARED));
        let mut terms = Changes::default();
        if let Some(unjournaled) = Unjournaled::after(lane, node, epoch) {
            unjournaled.take_back(vnodes.clone(), &mut terms);
        }
        if terms.is_empty() {
            scan(&mut lane.state, node, source, epoch, vnodes, &mut take);
        } else {
            scan(&mut lane.state, node, source, epoch, vnodes, |row, count| terms.push(row, count));
            terms.consolidate().iter().for_each(|(row, count)| take(row, count));
        }
    }
    next
}

/// Visits the rows that some vnodes had at an epoch. `node` has the relation's state, or a copy of it. It goes no further
/// back than the journals do, so what is [`Unjournaled`] is left for the caller to take back.
pub fn scan(
    state: &mut State,
    node: NodeId,
    source: Source,
    epoch: Epoch,
    vnodes: Range<Vnode>,
    mut take: impl FnMut(&[u8], i64),
) {
    let visit = |_, key: &[u8], value: &[u8]| match source {
        Source::Table(_) => take(value, 1),
        Source::View(_) | Source::Late(_) => take(key, count_of(value)),
    };
    let (tables, wanted) = (state.tables(node, epoch), |vnode| vnodes.contains(&vnode));
    tables.map(0).scan_at(epoch, wanted, visit);
    // A view with a key has its rows here instead. An index is never scanned, so each entry is just a row.
    tables.index(0).scan_at(epoch, wanted, |_, _, row, count| take(row, count));
}

/// A vnode counts with its present rows and with all that have left it since the epoch. It had no more than those then.
fn page_end(lane: &mut Lane, source: Source, epoch: Epoch, from: Vnode, page_bytes: usize) -> Option<Vnode> {
    let (node, mut removed) = (node_of(&lane.catalog, source), HashMap::<Vnode, usize>::default());
    if let Some(unjournaled) = Unjournaled::after(lane, node, epoch) {
        removed.extend(unjournaled.sizes(from..Vnode::SHARED));
    }
    let tables = lane.state.tables(node, Epoch(0));
    let (rows, by_key) = (tables.map(0), tables.index(0));
    rows.changes_after(epoch, |vnode, key, old, _| {
        if let Some(old) = old {
            *removed.entry(vnode).or_default() += key.len() + old.len();
        }
    });
    by_key.changes_after(epoch, |vnode, _, row, added| {
        if added < 0 {
            *removed.entry(vnode).or_default() += row.len();
        }
    });
    let vnodes: BTreeSet<Vnode> =
        rows.vnodes().into_iter().chain(by_key.vnodes()).chain(removed.keys().copied()).collect();
    let mut bytes = 0;
    vnodes.range(from..).copied().find(|vnode| {
        let full = bytes >= page_bytes;
        bytes += (rows.size(*vnode) + by_key.size(*vnode)) as usize + removed.get(vnode).copied().unwrap_or(0);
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
    if lane.catalog.elsewhere.contains(&view) {
        return Some(Failure::elsewhere(view));
    }
    // A gateway may know of a view before this worker has come to its first epoch.
    if view.0 < lane.catalog.next_id && !lane.views.contains(view) {
        return Some(Failure::dropped(view));
    }
    lane.stopped.get(&view).cloned()
}
