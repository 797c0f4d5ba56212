//! All that a gateway holds of one watched view, keyed table or live query, shared by its subscribers.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use bytes::Bytes;
use freshet_limits::{Budget, Claim};
use freshet_plan::{Column, Element, Type};
use freshet_protocol::gateway::Sealed;
use freshet_protocol::results::Failure;
use freshet_protocol::{CatalogVersion, Epoch, TeamId, ViewId};
use freshet_rows::Codec;
use freshet_uplink::watch;
use tokio::sync::OnceCell;
use tokio::time::Instant;

use crate::deferred::RemoteEpoch;
use crate::delta::{Deltas, Filter, Funds};
use crate::keeper::Keeper;
use crate::live::Arrangements;
use crate::ring::{Coverage, Ring};
use crate::snapshot::Base;
use crate::{Delta, Route, compute, lock};

/// Subscribers in step share one merge. This many leaves room for those of every `every_ms` and a few stragglers.
const MERGES_MAX: usize = 32;
/// Changes up to this size are merged on the spot, which takes a few microseconds and is cheaper than keeping a [`Merge`].
const SMALL_BYTES_MAX: usize = 4096;

/// A delta and its JSON take about this many times the size of its changes.
pub(crate) const DELTA_FACTOR: usize = 3;
/// An epoch of more than one in so many of the budget's bytes gets a lean delta, rather than overdraw the budget for its JSON.
const LEAN_SHARE: usize = 8;
/// The 64 MiB of changes for which a delta is promised, and an eighth for their lengths and counts.
const PROMISED_BYTES: usize = 72 << 20;
/// The delta of one epoch can't be divided, so it may take the main budget this far past its capacity.
const OVERDRAFT_BYTES: usize = 64 << 20;
/// The part of the overdraft that a view's rows and changes must leave to the deltas.
pub(crate) const OVERDRAFT_FOR_DELTAS_BYTES: usize = OVERDRAFT_BYTES / 2;

/// What delivery may hold.
pub(crate) struct Memory {
    pub main: Budget,
    /// For the deltas of readers who are behind. Each wants one of its own, and they must not crowd out the others.
    pub catching_up: Budget,
    /// Counts the changes that relays take back. A relay holds those while it waits for room, so they must not fill `main`.
    pub undoing: Budget,
}

impl Memory {
    pub fn new(main: Budget) -> Memory {
        Memory { catching_up: Budget::new(main.capacity() / 4), undoing: Budget::new(main.capacity() / 2), main }
    }

    /// The most that one view may change by in one epoch. There is room for the changes and for a lean delta.
    pub fn epoch_bytes_max(&self) -> usize {
        self.merged_bytes_max().max(PROMISED_BYTES.min(self.main.capacity() / 4 * 3))
    }

    /// The most changes that are merged into a snapshot. They and their delta leave a fifth for all else.
    pub fn merged_bytes_max(&self) -> usize {
        let capacity = self.main.capacity();
        ((capacity + OVERDRAFT_BYTES) / (DELTA_FACTOR + 2)).min(capacity / 2)
    }

    /// The largest page, and so the widest row, that is taken from a worker. It is half of the gateway's `--memory`, since
    /// a page is held twice while it arrives.
    pub fn page_bytes_max(&self) -> usize {
        self.main.capacity() / 3 * 4
    }

    /// Adds so many bytes to a claim for a view's rows or changes, and returns whether there was room.
    ///
    /// Live queries hold their memory for as long as they run, and may hold all of the budget. So that they can't keep a
    /// view from its subscribers, the view may use a part of the overdraft.
    pub async fn grow_for_view(&self, claim: &mut Claim, more: usize) -> bool {
        let bytes = claim.bytes() + more;
        let may_overdraw = || bytes <= self.main.capacity() && self.can_overdraw_by(more + OVERDRAFT_FOR_DELTAS_BYTES);
        let has_room = may_overdraw() || claim.resize_patiently(bytes).await.is_ok() || may_overdraw();
        if has_room {
            claim.force(bytes);
        }
        has_room
    }

    /// As [`Memory::grow_for_view`], for changes that can be left with the workers. Large ones neither wait nor overdraw,
    /// since the rings of a subscriber's views would then push each other's out.
    pub async fn grow_for_ring(&self, claim: &mut Claim, more: usize) -> bool {
        if more > (self.main.capacity() / LEAN_SHARE).max(SMALL_BYTES_MAX) {
            return claim.resize(claim.bytes() + more).is_ok();
        }
        self.grow_for_view(claim, more).await
    }

    /// Whether so many more bytes would keep the main budget within its overdraft.
    pub fn can_overdraw_by(&self, bytes: usize) -> bool {
        self.main.claimed() + bytes <= self.main.capacity() + OVERDRAFT_BYTES
    }
}

/// Why a delta can't be made now.
pub(crate) enum Shortage {
    /// One that ends at this epoch is smaller, and may fit.
    TooLarge(Epoch),
    /// Stalled readers have been asked to make room.
    Full,
    /// Only this epoch has changes, and they must be read when the message comes to them.
    Deferred(Epoch),
}

/// Why the gateway has no base of a view.
#[derive(Clone)]
pub(crate) enum Unheld {
    TooLarge,
    Failed(Failure),
}

/// From one epoch to a later one.
type Span = (Epoch, Epoch);

/// What a view's rows look like.
#[derive(Debug)]
pub struct Shape {
    pub name: String,
    pub columns: Vec<Column>,
    /// The [`freshet_plan::Materialized::key`], if clients can tell its values apart.
    pub key: Option<Vec<usize>>,
    pub types: Vec<Type>,
    /// For whole rows, which may have more columns than are [visible](freshet_plan::visible).
    pub codec: Codec,
}

pub(crate) struct Channel {
    pub id: ViewId,
    pub created: CatalogVersion,
    pub shape: Arc<Shape>,
    state: Mutex<State>,
    /// Signals that a recall has finished, whatever came of it.
    pub recalled: watch::Sender<()>,
}

pub(crate) struct State {
    /// The teams that serve the view, without those in which it is known to be stopped.
    pub route: Route,
    /// The newest epoch that any of them has published and that the ring reaches. A view that has ended needs no ring.
    pub shown: Sealed,
    /// The teams that are reading changes which their feeds' rounds have left out. Each has a [`crate::backlog::Backlog`].
    pub catching_up: Vec<TeamId>,
    /// When they have recently added to the ring, each time with the head that it had before.
    pub late_additions: VecDeque<(Instant, Epoch)>,
    pub ring: Ring,
    /// Covers the ring.
    pub ring_memory: Claim,
    /// A reader who holds an earlier epoch than this is behind.
    pub recent: Epoch,
    /// The view's contents at a recent epoch, or why there are none, and when that was learned.
    pub base: Option<(Result<Arc<Base>, Unheld>, Instant)>,
    pub base_wanted: bool,
    /// The size of the last base that was read in pages, until a snapshot has been made of it.
    pub unserved_base_bytes: usize,
    /// Has the workers keep an epoch for the subscribers who wait for a relayed snapshot.
    pub keeper: Option<Keeper>,
    /// The changes that the workers keep for deferred deltas.
    pub remote_epochs: Vec<Weak<RemoteEpoch>>,
    /// The oldest epoch that a waiting subscriber is at.
    pub changes_wanted: Option<Epoch>,
    /// Recalled changes are old, so they need sparing until their subscribers have had their turn.
    pub spared_until: Instant,
    /// For the live queries that read it.
    pub arrangements: Arrangements,
    merges: Vec<Merge>,
    /// The last small, unfiltered delta that was made. The next subscriber mostly wants the same.
    usual: Option<Usual>,
}

/// A net change, divided by these filter columns.
struct Merge {
    /// The first and the last of its epochs that have changes.
    changed: Span,
    columns: Arc<[usize]>,
    deltas: Arc<OnceCell<Deltas>>,
    funds: Funds,
}

struct Usual {
    /// From the epoch held to the one wanted.
    asked: Span,
    changed: Span,
    delta: Option<Arc<Delta>>,
}

/// Changes taken from a ring, which stay good although it moves on.
pub(crate) enum Found {
    Ready(Arc<Delta>),
    Unmerged(Box<Unmerged>),
}

pub(crate) struct Unmerged {
    deltas: Arc<OnceCell<Deltas>>,
    changes: Vec<Bytes>,
    funds: Funds,
}

impl Shape {
    pub(crate) fn new(name: &str, columns: &[Column], key: Option<Vec<usize>>) -> Shape {
        let types: Vec<Type> = columns.iter().map(|column| column.ty).collect();
        // Different documents can be one value to a client: NULL and `null`, two layouts, or two numbers that it rounds.
        let is_document = |ty| matches!(ty, Type::Json | Type::Jsonb | Type::Array(Element::Json | Element::Jsonb));
        let key = key.filter(|key| !key.iter().any(|column| is_document(types[*column])));
        let (codec, columns) = (Codec::rows(&types), freshet_plan::visible(columns).to_vec());
        Shape { name: name.into(), types: types[..columns.len()].to_vec(), columns, key, codec }
    }

    /// The fields that a reader gets. They are the first of each row.
    pub(crate) fn fields(&self) -> &[freshet_rows::Field] {
        &self.codec.fields()[..self.types.len()]
    }

    /// Decodes rows for a reader.
    pub(crate) fn batch(&self, rows: Vec<(&[u8], i64)>) -> freshet_rows::Batch {
        let mut batch = self.codec.batch(rows);
        batch.columns.truncate(self.types.len());
        batch
    }
}

impl Channel {
    pub fn new(
        id: ViewId,
        created: CatalogVersion,
        shape: Shape,
        route: Route,
        shown: Sealed,
        memory: &Memory,
    ) -> Channel {
        let state = State {
            route,
            shown: shown.clone(),
            catching_up: Vec::new(),
            late_additions: VecDeque::new(),
            ring: Ring::new(shown.epoch),
            ring_memory: memory.main.claim(),
            recent: Epoch(0),
            base: None,
            base_wanted: false,
            unserved_base_bytes: 0,
            keeper: None,
            remote_epochs: Vec::new(),
            changes_wanted: None,
            spared_until: Instant::now(),
            arrangements: Arrangements::default(),
            merges: Vec::new(),
            usual: None,
        };
        Channel { id, created, shape: shape.into(), state: state.into(), recalled: watch::Sender::new(()) }
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        lock(&self.state)
    }
}

impl State {
    /// Makes the ring's claim on memory match what it holds now.
    pub fn claim_ring(&mut self) {
        self.ring_memory.force(self.ring.bytes());
    }

    /// Lets subscribers go on to a later epoch.
    pub fn show(&mut self, sealed: Sealed) {
        let before = std::mem::replace(&mut self.shown, sealed);
        self.forget_merges(before.epoch);
    }

    /// Whether the changes since a base's epoch are lost, or are too many to be merged into it.
    pub fn has_overtaken(&self, memory: &Memory, base: Epoch) -> bool {
        match self.ring.coverage(base) {
            Coverage::Held => !self.can_merge(memory, base, self.ring.head()),
            Coverage::Missing => false,
            Coverage::Lost => true,
        }
    }

    /// Whether the changes of `after + 1 ..= upto` are all here, and few enough to be merged into a base.
    pub fn can_merge(&self, memory: &Memory, after: Epoch, upto: Epoch) -> bool {
        let bytes = self.ring.held_between(after, upto).map(|(_, rows)| rows.len()).sum::<usize>();
        self.ring.first_unheld(after, upto).is_none() && bytes <= memory.merged_bytes_max()
    }

    /// Claims the memory for bringing a base from `after` to `upto`. Unlike a delta, that can't be done in smaller steps.
    pub fn make_room_for_snapshot(&mut self, memory: &Memory, after: Epoch, upto: Epoch, filter: &Filter) -> bool {
        if !self.can_merge(memory, after, upto) {
            return false;
        }
        let Some((changed, needed)) = self.unclaimed_merge(after, upto, filter) else { return true };
        if !memory.can_overdraw_by(needed) {
            memory.main.report_shortage();
            return false;
        }
        let mut claim = memory.main.claim();
        claim.force(needed);
        self.add_merge(changed, filter, claim, false);
        true
    }

    /// The first and last epoch with changes in `after + 1 ..= upto`, and the memory that merging those needs. `None` if
    /// the merge is small or has been claimed for.
    fn unclaimed_merge(&self, after: Epoch, upto: Epoch, filter: &Filter) -> Option<(Span, usize)> {
        let changes = self.ring.between(after, upto);
        let changed = (changes.clone().next()?.0, changes.clone().next_back()?.0);
        let bytes = changes.map(|(_, rows)| rows.len()).sum::<usize>();
        (bytes > SMALL_BYTES_MAX && self.find_merge(changed, filter).is_none())
            .then_some((changed, bytes * DELTA_FACTOR))
    }

    /// Fails if a view's delta of `after + 1 ..= upto` can't be made from the ring. `is_cramped` says that other deltas of
    /// the message can't, or have had no room. Then no large one is made, since it would take the room that those need.
    pub fn check_held(&mut self, after: Epoch, upto: Epoch, is_cramped: bool) -> Result<(), Shortage> {
        if let Some(unheld) = self.ring.first_unheld(after, upto) {
            // A fork has the changes of a whole run in the run's first epoch, where no delta can end.
            let has_later_changes =
                self.ring.first_unheld(unheld, upto).is_some() || self.ring.held_between(unheld, upto).len() > 0;
            return Err(match self.ring.held_between(after, unheld).next_back() {
                Some((before, _)) => Shortage::TooLarge(*before),
                None if has_later_changes => Shortage::TooLarge(unheld),
                None => Shortage::Deferred(unheld),
            });
        }
        if !is_cramped || self.ring.between(after, upto).map(|(_, rows)| rows.len()).sum::<usize>() <= SMALL_BYTES_MAX {
            return Ok(());
        }
        self.merges.clear();
        let mut epochs = self.ring.between(after, upto).map(|(epoch, _)| *epoch);
        let first = epochs.next().expect("there are changes");
        Err(if epochs.next().is_some() { Shortage::TooLarge(first) } else { Shortage::Deferred(first) })
    }

    /// Claims the memory for the delta of `after + 1 ..= upto` in advance, unless [`State::take`] needs none for it.
    /// A live query's delta can't be deferred, so several of them may have to overdraw together for one who is behind.
    /// It `is_indivisible` if forks have skipped all epochs within it.
    pub fn make_room(
        &mut self,
        memory: &Memory,
        (after, upto): Span,
        filter: &Filter,
        is_live: bool,
        is_indivisible: bool,
    ) -> Result<(), Shortage> {
        if self.usual.as_ref().is_some_and(|usual| usual.asked == (after, upto) && filter.columns.is_empty()) {
            return Ok(());
        }
        let Some((changed, needed)) = self.unclaimed_merge(after, upto, filter) else { return Ok(()) };
        let changes = self.ring.between(after, upto);
        let is_behind = after < self.recent;
        let budget = if is_behind { &memory.catching_up } else { &memory.main };
        let mut claim = budget.claim();
        let is_one_epoch = changes.len() == 1;
        let is_indivisible = is_indivisible || is_one_epoch;
        let is_fair_share = is_indivisible || needed <= budget.capacity() / 4;
        let mut is_lean = false;
        if !is_fair_share || claim.resize(needed).is_err() {
            if !is_indivisible {
                return Err(Shortage::TooLarge(changes.clone().nth(changes.len() / 2 - 1).expect("it has two").0));
            }
            let bytes = needed / DELTA_FACTOR;
            is_lean = is_one_epoch && (bytes > memory.main.capacity() / LEAN_SHARE || is_live && is_behind);
            let needed = if is_lean { bytes } else { needed };
            // An epoch can't be divided. All who are up to date share its delta, and the others go one at a time.
            // A merge that has been made stays for as long as its readers hold it, and need not be kept for more.
            self.merges.retain(|merge| !merge.deltas.initialized());
            let has_to_queue = is_behind && budget.claimed() > 0;
            let is_undeferrable = is_live || !is_one_epoch;
            if has_to_queue && is_undeferrable && memory.can_overdraw_by(needed + OVERDRAFT_FOR_DELTAS_BYTES) {
                claim = memory.main.claim();
            } else if has_to_queue || !memory.can_overdraw_by(needed) {
                memory.main.report_shortage();
                return Err(Shortage::Full);
            }
            claim.force(needed);
        }
        self.add_merge(changed, filter, claim, is_lean);
        Ok(())
    }

    fn find_merge(&self, changed: Span, filter: &Filter) -> Option<usize> {
        self.merges.iter().rposition(|merge| merge.changed == changed && merge.columns.iter().eq(&*filter.columns))
    }

    fn add_merge(&mut self, changed: Span, filter: &Filter, claim: Claim, is_lean: bool) -> usize {
        if self.merges.len() == MERGES_MAX {
            self.merges.remove(0);
        }
        let (columns, funds) = (filter.columns.clone(), Funds { claim: Arc::new(claim.into()), is_lean });
        self.merges.push(Merge { changed, columns, deltas: Arc::default(), funds });
        self.merges.len() - 1
    }

    /// The changes of `after + 1 ..= upto`, which the ring must hold, or `None` if there are none.
    pub fn take(&mut self, shape: &Arc<Shape>, after: Epoch, upto: Epoch, filter: &Filter) -> Option<Found> {
        assert!(!self.ring.is_skipped(after) && !self.ring.is_skipped(upto), "a fork has skipped {after} or {upto}");
        let usual = self.usual.as_mut().filter(|_| filter.columns.is_empty());
        if let Some(usual) = usual.as_ref().filter(|usual| usual.asked == (after, upto)) {
            return usual.delta.clone().map(Found::Ready);
        }
        let changes = self.ring.between(after, upto);
        let changed = (changes.clone().next()?.0, changes.clone().next_back()?.0);
        if let Some(usual) = usual.filter(|usual| usual.changed == changed) {
            usual.asked = (after, upto);
            return usual.delta.clone().map(Found::Ready);
        }
        let changes = changes.map(|(_, rows)| rows);
        if filter.columns.is_empty() && changes.clone().map(Bytes::len).sum::<usize>() <= SMALL_BYTES_MAX {
            let delta = Deltas::new(shape, changes, &[], None).get(filter);
            self.usual = Some(Usual { asked: (after, upto), changed, delta: delta.clone() });
            return delta.map(Found::Ready);
        }
        let merge = self.find_merge(changed, filter).unwrap_or_else(|| {
            let claim = self.ring_memory.budget().claim();
            self.add_merge(changed, filter, claim, false)
        });
        let Merge { deltas, funds, .. } = &self.merges[merge];
        if let Some(deltas) = deltas.get() {
            return deltas.get(filter).map(Found::Ready);
        }
        let changes = self.ring.between(after, upto).map(|(_, rows)| rows.clone()).collect();
        Some(Found::Unmerged(Unmerged { deltas: deltas.clone(), changes, funds: funds.clone() }.into()))
    }

    /// Forgets the merges of changes that the ring no longer has.
    pub fn forget_trimmed_merges(&mut self) {
        self.merges.retain(|merge| merge.changed.0 > self.ring.floor());
    }

    /// Subscribers always go to the newest epoch shown, so nobody will want a merge that a later change has outdated.
    pub fn forget_merges(&mut self, shown: Epoch) {
        if !self.merges.is_empty() {
            let latest = self.ring.latest_change(shown);
            self.merges.retain(|merge| latest.is_some_and(|latest| merge.changed.1 >= latest));
        }
    }
}

impl Found {
    /// The net change of the rows that pass the filter, or `None` if it is empty. Only the first to ask computes it.
    pub async fn net(self, channel: &Channel, filter: &Filter) -> Option<Arc<Delta>> {
        match self {
            Found::Ready(delta) => Some(delta),
            Found::Unmerged(unmerged) => Box::pin(unmerged.net(channel, filter)).await,
        }
    }
}

impl Unmerged {
    async fn net(self, channel: &Channel, filter: &Filter) -> Option<Arc<Delta>> {
        let Unmerged { deltas, changes, funds } = self;
        let (shape, columns) = (channel.shape.clone(), filter.columns.clone());
        let bytes = changes.iter().map(|rows| rows.len()).sum();
        let merge = || compute(bytes, move || Deltas::new(&shape, changes.iter(), &columns, Some(funds)));
        deltas.get_or_init(merge).await.get(filter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn json_keys_merge_in_clients() {
        for ty in [Type::Json, Type::Jsonb, Type::Array(Element::Json), Type::Array(Element::Jsonb)] {
            let columns = [Type::Int4, ty].map(|ty| Column { name: "c".into(), ty });
            assert_eq!(Shape::new("v", &columns, Some(vec![0, 1])).key, None);
            assert_eq!(Shape::new("v", &columns, Some(vec![0])).key, Some(vec![0]));
        }
    }
}
