//! Keeps the changes that sinks have yet to send.
//!
//! A backlog is ordinary state in the vnodes of its view's rows, so it is saved, undone, spilled and moved with them.
//!
//! Invariant: in each vnode, all entries that a backlog ever had add up to the rows of the view that it follows. When it
//! *switches* to another view, the old view's rows are kept as they were, and each vnode gets an entry with the difference.
//! A snapshot is a switch from no view, which a backlog has even if it is not to be sent. Differences are worked out for a
//! few vnodes in each epoch, so no size of view delays one. The pace does not affect their contents.
//!
//! A view that has only lost its name goes on changing. The backlog gets its changes until the switch, which then works out
//! all differences at once.

mod bad_row;
mod cold;
mod doubts;
mod gaps;
mod lineage;
mod queue;
mod read;

use std::collections::{BTreeMap, BTreeSet};

use freshet_operators::Record;
use freshet_plan::{NodeId, Placement, SinkStart};
use freshet_protocol::backlog::{BacklogId, Doubt, GapCause};
use freshet_protocol::results::Source;
use freshet_protocol::work::Work;
use freshet_protocol::{Epoch, TableId, Timestamp, ViewId, Vnode};
use freshet_rows::Changes;
use freshet_state::{Key, State};
use serde::{Deserialize, Serialize};

use self::bad_row::cause_of_error;
pub use self::cold::cold_runs;
pub use self::doubts::Doubts;
pub use self::doubts::Ways;
use self::gaps::Gaps;
use self::queue::{Head, Kind, Queues};
pub use self::read::answer;
use crate::answer::scan;
use crate::bag::Change;
use crate::circuit::{Circuit, stored_node};
use crate::lane::Stop;
use crate::ledger::{HOME, Ledger, decode, encode};

/// What one thread may compare for one backlog in one epoch. It takes a few milliseconds.
const COMPARED_BYTES_MAX: usize = 1 << 20;
/// What it may delete, beyond twice what the epoch has added.
const DELETED_BYTES_MAX: usize = 4 << 20;
/// Each vnode or entry counts as so many bytes more than it has.
const ENTRY_BYTES: usize = 1024;
/// The slot of the [`Following`], after those of the [`Queues`].
const FOLLOWING_SLOT: u8 = 3;
/// The name under which [`Doubts`] are sent. It has no state.
pub const DOUBTS_NODE: NodeId = NodeId(u32::MAX - 3);

/// No view or table has a backlog's number, so their nodes are free for it.
fn node_of_rows(id: BacklogId) -> NodeId {
    stored_node(Source::View(ViewId(id.0)))
}

/// The [`Gaps`] have a node of their own, because they are written in another stage.
fn node_of_gaps(id: BacklogId) -> NodeId {
    stored_node(Source::Table(TableId(id.0)))
}

/// Whose changes a backlog gets. It is in [`Vnode::SHARED`], and equal on all threads of all workers.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Following {
    began: Epoch,
    is_lost: bool,
    /// The node with the view's rows. They are kept even if the view is stopped or dropped.
    rows: Option<NodeId>,
    placement: Option<Placement>,
    /// Whether the circuit computes those rows.
    is_running: bool,
    /// The last one.
    switch: Option<Switch>,
    /// The epoch of the first switch, if the sink wants no snapshot.
    unwanted_snapshot: Epoch,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Switch {
    epoch: Epoch,
    time: Timestamp,
    former_rows: Option<NodeId>,
    /// Whether the former rows had another placement.
    repartitions: bool,
}

impl Following {
    fn read(state: &mut State, id: BacklogId, epoch: Epoch) -> Option<Following> {
        state.tables(node_of_rows(id), epoch).map(FOLLOWING_SLOT).get(Key::new(Vnode::SHARED, &[0])).map(decode)
    }

    fn write(&self, state: &mut State, id: BacklogId, epoch: Epoch) {
        state.tables(node_of_rows(id), epoch).map(FOLLOWING_SLOT).put(Key::new(Vnode::SHARED, &[0]), &encode(self));
    }

    /// The switch whose difference a vnode still lacks.
    fn due_in(&self, head: &Head) -> Option<Switch> {
        self.switch.filter(|switch| head.compared < switch.epoch)
    }
}

/// One lane's work on the backlogs, for as long as its circuit lasts.
#[derive(Default)]
pub struct Backlogs {
    all: Vec<Backlog>,
    owned: Vec<Vnode>,
}

struct Backlog {
    id: BacklogId,
    view: ViewId,
    wants_snapshot: bool,
    /// Why that view is not the one that is followed, if it is not.
    absence: Option<GapCause>,
    /// The stage of the view's rows. Only in that do the rows and the backlog stand at the same epoch.
    stage: usize,
    following: Following,
    /// The owned vnodes before this position have their differences.
    compared: usize,
    /// The last epoch that may have added something.
    newest: Epoch,
    /// As a gateway last said.
    sent: Epoch,
    /// A fork must keep what follows its base, so `sent` stops there. But up to this epoch only the net change is needed.
    netted: Epoch,
    /// The position of the owned vnode to delete from next, and how many of them may still have entries up to `sent`.
    deleting: usize,
    undeleted: usize,
    added_bytes: usize,
    needs_former_rows: bool,
}

impl Backlogs {
    /// Begins new backlogs, and switches those whose views have been replaced. All earlier epochs have finished.
    pub fn start(circuit: &Circuit, state: &mut State, work: &Work, owned: &[bool]) -> Backlogs {
        let (epoch, owned) = (work.epoch, Vec::from_iter(Vnode::all().filter(|vnode| owned[vnode.index()])));
        let mut all = Vec::new();
        for (run, followed) in circuit.catalog.sinks.followed() {
            let (id, view) = (followed.backlog, followed.view);
            let stored = Following::read(state, id, epoch);
            let is_lost = (work.catalog.version, work.catalog.since) != (run.version, epoch);
            let following = stored.unwrap_or(Following { began: epoch, is_lost, ..Following::default() });
            let is_born = Ledger::open(state, epoch).birth(view).is_some();
            let vertex = circuit.sinks.get(&view).map(|vertex| &circuit.vertices[*vertex]);
            let absence = if vertex.is_some() { GapCause::Incomplete } else { GapCause::Stop };
            // A view that needs no backfill is born with this epoch, which no new circuit follows.
            let vertex = vertex.filter(|_| (is_born || work.build.is_none()) && !following.is_lost);
            let vertex = vertex.filter(|_| !circuit.catalog.copies.awaited_by.contains(&view));
            let mut running = circuit.sinks.values().map(|vertex| &circuit.vertices[*vertex]);
            let former = running.find(|vertex| Some(vertex.node) == following.rows && following.is_running);
            let mut backlog = Backlog {
                id,
                view,
                wants_snapshot: run.start != SinkStart::Now,
                absence: vertex.is_none().then_some(absence),
                stage: vertex.or(former).map_or(0, |vertex| vertex.stage),
                following,
                compared: 0,
                newest: epoch,
                sent: Epoch(0),
                netted: Epoch(0),
                deleting: 0,
                undeleted: 0,
                added_bytes: 0,
                needs_former_rows: true,
            };
            match vertex.map(|vertex| vertex.node) {
                Some(rows) if following.rows != Some(rows) => {
                    backlog.following.is_running = former.is_some();
                    backlog.switch(circuit, state, (epoch, work.time), &owned);
                }
                // The rows have changed while other workers computed the view.
                Some(_) if !following.is_running => backlog.following.is_lost = true,
                _ => {}
            }
            backlog.following.is_running = vertex.or(former).is_some() && !backlog.following.is_lost;
            if stored != Some(backlog.following) {
                backlog.following.write(state, id, epoch);
            }
            // A view that has lost its name may go on changing, and none of that is an event.
            if backlog.absence.is_some() && owned.first() == Some(&HOME) {
                Gaps::open(state.tables(node_of_gaps(id), epoch)).note_doubts((epoch, work.time), &[Doubt::Unknown]);
            }
            all.push(backlog);
        }
        Backlogs { all, owned }
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    /// Whether there may be unsent changes.
    pub fn have_news(&self) -> bool {
        self.all.iter().any(|backlog| backlog.newest > backlog.sent)
    }

    /// Whether a node has the entries of one.
    pub fn are_in(&self, node: NodeId) -> bool {
        self.all.iter().any(|backlog| node_of_rows(backlog.id) == node)
    }

    /// Whether a node's state must be kept.
    pub fn needs(&self, node: NodeId) -> bool {
        self.all.iter().any(|backlog| {
            let Following { rows, switch, .. } = backlog.following;
            let former_rows = switch.filter(|_| backlog.needs_former_rows).and_then(|switch| switch.former_rows);
            [Some(node_of_rows(backlog.id)), Some(node_of_gaps(backlog.id)), rows, former_rows].contains(&Some(node))
        })
    }

    /// Lets go of the rows of replaced views whose differences have been sent, and tells whether there were any. It is
    /// not enough that this thread has compared its vnodes, since it may have preloaded others.
    pub fn release(&mut self) -> bool {
        let mut has_released = false;
        for backlog in self.all.iter_mut().filter(|backlog| backlog.needs_former_rows) {
            backlog.needs_former_rows = backlog.following.switch.is_some_and(|switch| switch.epoch > backlog.sent);
            has_released |= !backlog.needs_former_rows;
        }
        has_released
    }

    /// Appends changes of the view whose rows are in this node, which are sorted by vnode.
    pub fn record(&mut self, state: &mut State, node: NodeId, at: (Epoch, Timestamp), changes: &[Change]) {
        for backlog in self.all.iter_mut().filter(|it| it.following.rows == Some(node) && it.following.is_running) {
            let mut queues = Queues::open(state.tables(node_of_rows(backlog.id), at.0));
            for changes in changes.chunk_by(|a, b| a.0 == b.0) {
                backlog.newest = at.0;
                let mut rows = Changes::with_capacity(changes.iter().map(|(_, row, _)| row.len() + 3).sum());
                for (_, row, count) in changes {
                    rows.push(row, *count);
                }
                queues.push(changes[0].0, Kind::Changes, at, rows.as_bytes());
                backlog.added_bytes += ENTRY_BYTES + rows.as_bytes().len();
            }
        }
    }

    /// Whether [`Backlogs::maintain`] may read the rows of views.
    pub fn are_comparing(&self) -> bool {
        let has_switched = |backlog: &Backlog| backlog.following.switch.is_some_and(|it| it.epoch > backlog.sent);
        self.all.iter().any(|backlog| has_switched(backlog) && backlog.compared < self.owned.len())
    }

    /// Stores the records of a step's [`Doubts`].
    pub fn keep_doubts(&self, state: &mut State, at: (Epoch, Timestamp), records: &[Record]) -> Result<(), Stop> {
        let mut by_backlog = BTreeMap::<BacklogId, Vec<Doubt>>::new();
        for record in records {
            let (id, doubt) =
                postcard::from_bytes(record.bytes).map_err(|error| Stop::Malformed(format!("a doubt: {error}")))?;
            by_backlog.entry(id).or_default().push(doubt);
        }
        for (id, doubts) in self.all.iter().filter_map(|backlog| by_backlog.get_key_value(&backlog.id)) {
            Gaps::open(state.tables(node_of_gaps(*id), at.0)).note_doubts(at, doubts);
        }
        Ok(())
    }

    /// Does a bounded amount of comparing and deleting, once the operators of a stage have run.
    pub fn maintain(&mut self, state: &mut State, epoch: Epoch, stage: usize) {
        for backlog in self.all.iter_mut().filter(|backlog| backlog.stage == stage) {
            backlog.compare(state, epoch, &self.owned, Pace::Bounded);
            backlog.delete(state, epoch, &self.owned);
        }
    }

    /// Ends an epoch, once its errors are known. It switches to the views that are `born` with it, since readers have those at
    /// this very epoch, and notes which views have no answer. No later epoch has begun if any view is born.
    pub fn end_epoch(
        &mut self,
        circuit: &Circuit,
        state: &mut State,
        at: (Epoch, Timestamp),
        born: &BTreeSet<ViewId>,
        table_rows: &[(TableId, u64)],
    ) {
        for backlog in &mut self.all {
            let is_new = |view| backlog.following.rows != Some(circuit.vertices[circuit.sinks[view]].node);
            let is_copied = !circuit.catalog.copies.awaited_by.contains(&backlog.view);
            if born.get(&backlog.view).is_some_and(is_new) && is_copied && !backlog.following.is_lost {
                backlog.switch(circuit, state, at, &self.owned);
                backlog.following.write(state, backlog.id, at.0);
            }
            if self.owned.first() != Some(&HOME) {
                continue;
            }
            let entries = Ledger::open(state, at.0).timelines.between(backlog.view, at.0, at.0);
            let is_in_error = entries.into_iter().flatten().any(|entry| entry.cause.is_some());
            let switch = backlog.following.switch.filter(|switch| switch.epoch == at.0);
            let error = is_in_error.then(|| match switch {
                Some(_) => GapCause::Error,
                None => cause_of_error(circuit, backlog.view, table_rows),
            });
            let mut gaps = Gaps::open(state.tables(node_of_gaps(backlog.id), at.0));
            if let Some(last) = backlog.following.switch.filter(|_| is_in_error) {
                gaps.recognize_error(last.epoch);
            }
            gaps.note(at, backlog.absence.or(error));
            if switch.is_some() {
                gaps.note_doubts(at, &[Doubt::Switch]);
            }
            if switch.is_some_and(|switch| switch.repartitions) {
                gaps.note_repartition(at);
            }
            gaps.delete(backlog.sent);
        }
    }
}

/// How many of the differences that are due are worked out.
#[derive(Clone, Copy, PartialEq)]
enum Pace {
    Bounded,
    AllTheRest,
    /// All, before either view has changed again.
    AtTheSwitch,
}

impl Backlog {
    /// Follows its view from now on, which is the beginning or the end of an epoch.
    fn switch(&mut self, circuit: &Circuit, state: &mut State, (epoch, time): (Epoch, Timestamp), owned: &[Vnode]) {
        self.compare(state, epoch, owned, Pace::AllTheRest);
        let (vertex, former_rows) = (&circuit.vertices[circuit.sinks[&self.view]], self.following.rows);
        let placement = circuit.catalog.placement(Source::View(self.view));
        let repartitions = self.following.placement.replace(placement).is_some_and(|old| old != placement);
        self.following.switch = Some(Switch { epoch, time, former_rows, repartitions });
        if former_rows.is_none() && !self.wants_snapshot {
            self.following.unwanted_snapshot = epoch;
        }
        (self.following.rows, self.stage, self.absence) = (Some(vertex.node), vertex.stage, None);
        (self.compared, self.newest, self.needs_former_rows) = (0, epoch, true);
        if std::mem::replace(&mut self.following.is_running, true) {
            self.compare(state, epoch, owned, Pace::AtTheSwitch);
        }
    }

    /// Works out the differences of some more vnodes.
    fn compare(&mut self, state: &mut State, epoch: Epoch, owned: &[Vnode], pace: Pace) {
        let bytes_max = if pace == Pace::Bounded { COMPARED_BYTES_MAX } else { usize::MAX };
        // A sink does not wait for a snapshot that it does not want.
        let Some(switch) = self.following.switch.filter(|switch| switch.epoch > self.sent) else { return };
        let (node, mut bytes) = (node_of_rows(self.id), 0);
        while let Some(&vnode) = owned.get(self.compared).filter(|_| bytes < bytes_max) {
            self.compared += 1;
            let mut head = Queues::open(state.tables(node, epoch)).head(vnode);
            if self.following.due_in(&head).is_none() {
                continue;
            }
            let [present, former] = [self.following.rows, switch.former_rows].map(|node| {
                let mut rows = Changes::default();
                if let Some(node) = node {
                    scan(state, node, Source::View(self.view), epoch, vnode..Vnode(vnode.0 + 1), |row, count| {
                        rows.push(row, count)
                    });
                }
                rows
            });
            let mut queues = Queues::open(state.tables(node, epoch));
            let since = queues.after(vnode, &head, Kind::Changes, Epoch(switch.epoch.0 - 1));
            // At the switch, any changes of its epoch are the former view's.
            let since = since.filter(|_| pace != Pace::AtTheSwitch);
            let since = since.flat_map(|(number, _)| Changes::read(queues.rows(vnode, Kind::Changes, number)));
            let taken_back = since.chain(former.iter()).map(|(row, count)| (row, count.wrapping_neg()));
            let difference = Changes::net(present.iter().chain(taken_back).inspect(|(row, _)| bytes += row.len()));
            bytes += ENTRY_BYTES;
            head.compared = switch.epoch;
            queues.set_head(vnode, &head);
            if !difference.is_empty() {
                queues.push(vnode, Kind::Differences, (switch.epoch, switch.time), difference.as_bytes());
            }
        }
    }

    fn delete(&mut self, state: &mut State, epoch: Epoch, owned: &[Vnode]) {
        let mut room = DELETED_BYTES_MAX + 2 * std::mem::take(&mut self.added_bytes);
        let mut take_room = |bytes: usize| {
            room = room.saturating_sub(ENTRY_BYTES + bytes);
            room > 0
        };
        let mut queues = Queues::open(state.tables(node_of_rows(self.id), epoch));
        while self.undeleted > 0 && queues.delete(owned[self.deleting], self.sent, &mut take_room) {
            // A difference that is due is worked out from the changes of single epochs.
            let vnode = owned[self.deleting];
            let may_net = self.netted > self.sent && self.following.due_in(&queues.head(vnode)).is_none();
            let netted_bytes = may_net.then(|| queues.net(vnode, self.netted.min(Epoch(epoch.0 - 1)))).flatten();
            (self.deleting, self.undeleted) = ((self.deleting + 1) % owned.len(), self.undeleted - 1);
            if netted_bytes.is_some_and(|bytes| !take_room(bytes)) {
                break;
            }
        }
    }
}
