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
    /// That is the epoch's first in this generation, in which operators are woken.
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
    /// As [`Work::table_rows`].
    pub(super) table_rows: Vec<(TableId, u64)>,
    /// As [`Neighbours::rows`], for the vertex that is being pushed to.
    pub(super) expected_rows: Option<u64>,
    pub late_rows: u64,
    /// The CPU time that it has taken.
    pub account: Account,
    pub(super) raised: Raised,
    pub(super) doubts: Doubts,
    /// The vertices that were pushed to and not yet flushed.
    pub(super) unflushed: BTreeSet<usize>,
    /// Records wait here, by the stage that receives them, until the stage before it has run.
    waiting: Vec<Waiting>,
    waiting_bytes: u64,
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
            waiting: payload_bytes
                .iter()
                .map(|bytes| Waiting {
                    expected_bytes: (bytes + bytes / 4).min(EXPECTED_BYTES_MAX),
                    ..Waiting::default()
                })
                .collect(),
            ..Self::default()
        }
    }

    pub fn begin_later_step(&mut self, step: Step, fuel: Fuel) {
        assert!(step > self.step, "step {step} follows {}", self.step);
        (self.step, self.has_earlier_steps, self.fuel, self.fuel_left) = (step, true, fuel, fuel);
        (self.is_opening, self.is_behind, self.is_behind_explosion) = (false, false, false);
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

    pub fn take_payloads(&mut self, stage: usize, members: usize) -> Vec<Bytes> {
        let Waiting { payloads, bytes, .. } = std::mem::take(&mut self.waiting[stage]);
        self.waiting_bytes -= bytes.values().sum::<u64>();
        payloads.map_or_else(|| vec![Bytes::new(); members], Payloads::finish)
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
        let Waiting { payloads, expected_bytes, uncharged_bytes, .. } = &mut self.waiting[stage];
        let held_before = held_bytes();
        let payloads = payloads.get_or_insert_with(|| Payloads::new(layout.members, *expected_bytes));
        let mut errors = self.raised.by(node, input);
        let neighbours =
            Neighbours { me: layout.me, vnodes: &self.neighbours, epoch: self.epoch, rows: self.expected_rows.take() };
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
        *self.waiting[stage].bytes.entry(vertex).or_default() += bytes;
        self.waiting_bytes += bytes;
    }

    pub fn bytes(&self) -> u64 {
        self.waiting_bytes
    }

    /// The vertex with the most bytes waiting.
    pub(super) fn greediest(&self) -> Option<usize> {
        let waiting = self.waiting.iter().flat_map(|waiting| &waiting.bytes);
        waiting.max_by_key(|(_, bytes)| **bytes).map(|(vertex, _)| *vertex)
    }
}
