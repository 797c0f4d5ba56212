//! What an epoch keeps from one stage to the next, and from one step to the next.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use freshet_limits::{adjust_held_bytes, held_bytes};
use freshet_operators::{Neighbours, Outbox, Pairing, Payloads};
use freshet_plan::{NodeId, Placement};
use freshet_protocol::engine::Layout;
use freshet_protocol::step::{Fuel, Remaining, Step};
use freshet_protocol::trace::Hotspot;
use freshet_protocol::work::Work;
use freshet_protocol::{Epoch, TableId, Timestamp, ViewId, Vnode};

use crate::backlog::Doubts;
use crate::blame::Account;
use crate::errors::Raised;
use crate::unfinished::queue::Queue;

/// No payload starts out larger, since an epoch may be far smaller than the last.
const EXPECTED_BYTES_MAX: usize = 4 << 20;
/// If sending allocates this much, a payload has probably grown.
const GROWTH_BYTES_MIN: isize = 1 << 20;

/// An open epoch.
#[derive(Default)]
pub struct Flight {
    pub epoch: Epoch,
    /// As [`Work::original_epoch`].
    pub original_epoch: Epoch,
    /// The epoch in which the rows arrived that are being read. For those of a backfill it is an earlier one.
    pub arrival: Epoch,
    /// The one that is running, or has run last.
    pub step: Step,
    /// Of that step.
    pub stage: usize,
    /// The step is the epoch's first in this generation, in which operators are woken.
    pub is_opening: bool,
    /// It is not the epoch's first of all.
    pub has_earlier_steps: bool,
    /// A stage of it has left work, so another round will follow.
    pub is_behind: bool,
    /// On some lane, that work is an exploding join's.
    pub(super) is_behind_explosion: bool,
    /// What each stage may send, and what the running one has left of that.
    pub fuel: Fuel,
    pub(super) fuel_left: Fuel,
    /// What its operators may still take out of their queues.
    pub(super) intake: Fuel,
    /// By vertex.
    pub queues: BTreeMap<usize, Queue>,
    /// What each join with a backlog has read in earlier steps.
    pub(super) pairings: BTreeMap<usize, Pairing>,
    /// The vertices of the tables and views that the step may have changed.
    pub changed: Vec<usize>,
    pub have_errors_changed: bool,
    pub time: Timestamp,
    pub leaps: std::sync::Arc<[freshet_protocol::Leap]>,
    pub kept_versions: freshet_protocol::kept::InputAfter,
    pub held_since: Vec<(TableId, freshet_protocol::work::Replayed)>,
    pub previous_time: Option<Timestamp>,
    pub watermarks: Vec<(TableId, Timestamp)>,
    pub watermarks_moved: bool,
    /// It is the circuit's first.
    pub first: bool,
    /// The vnodes that gates feed in it.
    pub feeding: Range<u16>,
    /// The views that are complete with it.
    pub births: BTreeSet<ViewId>,
    /// A vnode that this thread owns, if there is any.
    pub local_vnode: Option<Vnode>,
    /// As [`Neighbours::vnodes`].
    pub neighbours: Arc<[Option<Vnode>]>,
    /// As [`Neighbours::lanes`].
    pub lanes: usize,
    /// As [`Work::table_rows`].
    pub(super) table_rows: Vec<(TableId, u64)>,
    /// As [`Neighbours::rows`], for the vertex that is being pushed to.
    pub(super) expected_rows: Option<u64>,
    pub late_rows: u64,
    /// The CPU time that it has taken.
    pub account: Account,
    /// Of the running stage.
    pub hotspot: Option<Hotspot>,
    /// The records that have come for the ledger, and for the backlogs.
    pub(super) error_runs: Vec<Bytes>,
    pub(super) doubt_runs: Vec<Bytes>,
    pub(super) raised: Raised,
    pub(super) doubts: Doubts,
    /// The vertices that were pushed to and not yet flushed.
    pub(super) unflushed: BTreeSet<usize>,
    /// One for each morsel that has been running at once. The last is written to.
    mail: Vec<Mail>,
}

/// Records wait here until the stage before theirs has run.
#[derive(Default)]
struct Mail {
    /// By the stage that receives them.
    waiting: Vec<Waiting>,
    bytes: u64,
}

/// What a flight had when a part was [split off](Flight::split_off).
pub struct Origin {
    fuel_left: Fuel,
    intake: Fuel,
    account: Account,
}

#[derive(Default)]
struct Waiting {
    payloads: Option<Payloads>,
    /// A guess at the size of each, to save growing them.
    expected_bytes: usize,
    /// The part of their spare capacity that no view has been charged for.
    uncharged_bytes: usize,
    /// How many of their bytes are for each vertex.
    bytes: BTreeMap<usize, u64>,
}

impl Flight {
    /// `payload_bytes` are, for each stage, about how many a payload has had.
    pub fn new(work: &Work, step: Step, fuel: Fuel, payload_bytes: &[usize]) -> Self {
        let expecting =
            |bytes| Waiting { expected_bytes: EXPECTED_BYTES_MAX.min(bytes + bytes / 4), ..Waiting::default() };
        Self {
            epoch: work.epoch,
            original_epoch: work.original_epoch(),
            arrival: work.original_epoch(),
            step,
            is_opening: true,
            has_earlier_steps: step.round > 0,
            fuel,
            fuel_left: fuel,
            time: work.time,
            table_rows: work.table_rows.clone(),
            leaps: work.leaps.clone(),
            kept_versions: work.kept_versions.clone(),
            held_since: work.held_since.clone(),
            watermarks: work.watermarks.clone(),
            feeding: work.build.as_ref().map_or(0..0, |step| step.vnodes.clone()),
            mail: vec![Mail { waiting: payload_bytes.iter().map(expecting).collect(), bytes: 0 }],
            ..Self::default()
        }
    }

    /// A flight for one morsel, which runs beside others. It takes along what is kept for the vertices that it has claimed.
    pub fn split_off(&mut self, is_claimed: impl Fn(usize) -> bool) -> (Flight, Origin) {
        let part = Flight {
            epoch: self.epoch,
            original_epoch: self.original_epoch,
            arrival: self.arrival,
            step: self.step,
            stage: self.stage,
            is_opening: self.is_opening,
            has_earlier_steps: self.has_earlier_steps,
            is_behind: self.is_behind,
            is_behind_explosion: self.is_behind_explosion || self.has_unfinished_explosion(),
            fuel: self.fuel,
            fuel_left: self.fuel_left,
            intake: self.intake,
            queues: self.queues.extract_if(.., |vertex, _| is_claimed(*vertex)).collect(),
            pairings: self.pairings.extract_if(.., |vertex, _| is_claimed(*vertex)).collect(),
            time: self.time,
            leaps: self.leaps.clone(),
            kept_versions: self.kept_versions.clone(),
            held_since: self.held_since.clone(),
            previous_time: self.previous_time,
            watermarks: self.watermarks.clone(),
            watermarks_moved: self.watermarks_moved,
            first: self.first,
            feeding: self.feeding.clone(),
            local_vnode: self.local_vnode,
            neighbours: self.neighbours.clone(),
            lanes: self.lanes,
            table_rows: self.table_rows.clone(),
            account: self.account.clone(),
            mail: vec![self.mail.pop().unwrap_or_default()],
            // Only the closing of a stage reads these.
            have_errors_changed: false,
            births: BTreeSet::new(),
            error_runs: Vec::new(),
            doubt_runs: Vec::new(),
            // And these are what the morsel will have done.
            changed: Vec::new(),
            expected_rows: None,
            late_rows: 0,
            hotspot: None,
            raised: Raised::default(),
            doubts: Doubts::default(),
            unflushed: BTreeSet::new(),
        };
        (part, Origin { fuel_left: self.fuel_left, intake: self.intake, account: self.account.clone() })
    }

    /// Adds what a morsel has done.
    pub fn rejoin(&mut self, mut part: Flight, origin: &Origin) {
        let burn = |fuel: &mut Fuel, from: Fuel, to: Fuel| fuel.burn(from.rows - to.rows, from.bytes - to.bytes);
        burn(&mut self.fuel_left, origin.fuel_left, part.fuel_left);
        burn(&mut self.intake, origin.intake, part.intake);
        self.queues.append(&mut part.queues);
        self.pairings.append(&mut part.pairings);
        self.changed.append(&mut part.changed);
        self.mail.append(&mut part.mail);
        self.late_rows += part.late_rows;
        self.note_hotspot(part.hotspot);
        self.account.add(part.account, &origin.account);
    }

    pub fn note_hotspot(&mut self, hotspot: Option<Hotspot>) {
        self.hotspot = self.hotspot.take().into_iter().chain(hotspot).max_by_key(|hotspot| hotspot.micros);
    }

    pub fn begin_later_step(&mut self, step: Step, fuel: Fuel) {
        assert!(step > self.step, "step {step} follows {}", self.step);
        (self.step, self.has_earlier_steps, self.fuel, self.fuel_left) = (step, true, fuel, fuel);
        (self.is_opening, self.is_behind, self.is_behind_explosion) = (false, false, false);
    }

    pub fn has_fuel(&self) -> bool {
        !self.fuel_left.is_empty()
    }

    pub fn remaining(&self) -> Remaining {
        if self.is_behind { Remaining::More } else { Remaining::Nothing }
    }

    /// Whether the epoch ends with the running step, as far as its stages so far can tell.
    pub fn is_ending(&self) -> bool {
        self.step.is_of_last_part() && !self.is_behind
    }

    /// Whether that is the epoch's only one, as far as they can tell.
    pub fn is_undivided(&self) -> bool {
        self.is_ending() && !self.has_earlier_steps
    }

    /// Those of the next stage: one or more sets, each with a payload for each rank.
    pub fn take_payloads(&mut self, members: usize) -> Vec<Vec<Bytes>> {
        let take = |mail: &mut Mail| {
            let Waiting { payloads, bytes, .. } = std::mem::take(mail.waiting.get_mut(self.stage + 1)?);
            mail.bytes -= bytes.values().sum::<u64>();
            payloads.map(Payloads::finish)
        };
        let sets = Vec::from_iter(self.mail.iter_mut().filter_map(take));
        if sets.is_empty() { vec![vec![Bytes::new(); members]] } else { sets }
    }

    /// Lets `write` add records for a stage, and returns how many bytes it did. `input` is the one that the node is reading.
    pub(super) fn send(
        &mut self,
        layout: &Layout,
        (node, placed_as): (NodeId, Placement),
        input: Option<usize>,
        stage: usize,
        write: impl FnOnce(&mut Outbox),
    ) -> u64 {
        let Waiting { payloads, expected_bytes, uncharged_bytes, .. } = Mail::last(&mut self.mail).waiting_for(stage);
        let held_before = held_bytes();
        let payloads = payloads.get_or_insert_with(|| Payloads::new(layout.members, *expected_bytes));
        let mut errors = self.raised.by(node, input);
        let neighbours = Neighbours {
            me: layout.me,
            vnodes: &self.neighbours,
            lanes: self.lanes,
            epoch: self.epoch,
            rows: self.expected_rows.take(),
        };
        let mut outbox = Outbox::new(node, &layout.owners, self.local_vnode, payloads, &mut errors)
            .among(neighbours)
            .placed_as(placed_as);
        write(&mut outbox);
        let sent = outbox.sent();
        // All views write to the same payloads. Each is charged for the bytes that it writes, and not for the doubling
        // that it happens to set off.
        let has_grown = held_bytes().wrapping_sub(held_before) >= GROWTH_BYTES_MIN;
        let spare_bytes = if has_grown { payloads.spare_bytes() } else { uncharged_bytes.saturating_sub(sent) };
        adjust_held_bytes(std::mem::replace(uncharged_bytes, spare_bytes) as isize - spare_bytes as isize);
        sent as u64
    }

    /// Counts records that wait for a vertex against the memory budget.
    pub(super) fn charge(&mut self, vertex: usize, stage: usize, bytes: u64) {
        let mail = Mail::last(&mut self.mail);
        *mail.waiting_for(stage).bytes.entry(vertex).or_default() += bytes;
        mail.bytes += bytes;
    }

    pub fn bytes(&self) -> u64 {
        self.mail.iter().map(|mail| mail.bytes).sum()
    }

    /// The vertex with the most bytes waiting.
    pub(super) fn greediest(&self) -> Option<usize> {
        let waiting = self.mail.iter().flat_map(|mail| &mail.waiting).flat_map(|waiting| &waiting.bytes);
        waiting.max_by_key(|(_, bytes)| **bytes).map(|(vertex, _)| *vertex)
    }
}

impl Mail {
    fn last(all: &mut [Mail]) -> &mut Mail {
        all.last_mut().expect("a flight that is running has its mail")
    }

    fn waiting_for(&mut self, stage: usize) -> &mut Waiting {
        if self.waiting.len() <= stage {
            self.waiting.resize_with(stage + 1, Waiting::default);
        }
        &mut self.waiting[stage]
    }
}
