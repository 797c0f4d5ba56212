//! What is done about a shared join or kernel that fills the disk.
//!
//! A sample of its rows tells which views want them, and only those are stopped. The join is then
//! [narrowed](freshet_sharing::narrowing), and a [`Purge`] deletes the rows that it no longer wants, some in each epoch.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use freshet_operators::StoredInput;
use freshet_plan::{Expr, NodeId};
use freshet_protocol::{Epoch, VNODES, ViewId, Vnode};
use freshet_scalar::Program;
use freshet_sharing::narrowing::Narrowing;
use freshet_state::State;

use crate::circuit::{Circuit, Kind, Role};
use crate::clock;
use crate::lane::Lane;

/// How many vnodes are sampled. The chance of each is in proportion to its size.
const SAMPLED_VNODES: u64 = 16;
/// The views' conditions may never end, so sampling is given up after this long.
const SAMPLING_TIME_MAX: Duration = Duration::from_secs(2);
/// A purge takes no further vnode in an epoch once it has read so many bytes.
const PURGED_BYTES_PER_EPOCH: u64 = 1 << 20;
/// A vnode's deleted rows are in memory until the next flush. So a larger one than this is passed over.
const PURGED_VNODE_BYTES_MAX: u64 = 64 << 20;

/// The node under which a vertex keeps its state.
fn holder(circuit: &Circuit, vertex: usize) -> NodeId {
    let own = &circuit.vertices[vertex];
    if own.kind == Kind::Kernel { circuit.vertices[own.inputs[0].vertex].node } else { own.node }
}

/// `None` unless the vertex is a join or a kernel.
fn with_input<T>(
    (circuit, vertex): (&Circuit, usize),
    side: usize,
    state: &mut State,
    epoch: Epoch,
    task: impl FnOnce(&mut dyn StoredInput) -> T,
) -> Option<T> {
    let Role::Stateful(operator) = &*circuit.vertices[vertex].role.borrow() else { return None };
    operator.stored_input(side, state.tables(holder(circuit, vertex), epoch)).map(|mut input| task(&mut *input))
}

/// What to stop so that a join gives back most of its disk. That is nothing if a purge will see to it. `None` if it is no
/// shared join, or if there is no telling.
pub fn culprits(lanes: &mut [Lane], join: usize) -> Option<Vec<ViewId>> {
    let wiring = lanes[0].circuit.wiring.clone();
    let (readers, conditions): (Vec<_>, Vec<_>) = wiring.wanted_rows(join).into_iter().unzip();
    if conditions.iter().flatten().all(Option::is_none) {
        return None;
    }
    // The state of a kernel is listed under its store of facts.
    let vertices = &lanes[0].circuit.vertices;
    let mut of_output = vertices[join].outputs[0].readers.iter().map(|port| port.vertex);
    let keeper = of_output.find(|reader| vertices[*reader].kind == Kind::Kernel).unwrap_or(join);
    let deadline = clock::now() + SAMPLING_TIME_MAX;
    let is_in_time = move |_| if clock::now() < deadline { Ok(()) } else { Err(()) };
    let shares = freshet_limits::supervise(is_in_time, || wanted_shares(lanes, keeper, &conditions)).ok()??;
    let mut wanted = BTreeMap::<ViewId, f64>::new();
    for (views, share) in readers.iter().zip(&shares) {
        views.iter().for_each(|view| *wanted.entry(*view).or_default() += share);
    }
    // If the views together want less than half of the rows, none need be stopped.
    if shares.iter().sum::<f64>() < 0.5 {
        if let Some((narrowing, _)) = wiring.narrower(join) {
            return Some(narrowing);
        } else if lanes[0].circuit.purges.iter().any(|purge| purge.vertex == keeper && purge.may_free_more()) {
            return Some(Vec::new());
        }
    }
    let most = wanted.values().copied().fold(0.0, f64::max).min(1.0);
    Some(wanted.into_iter().filter(|(_, share)| most > 0.0 && 2.0 * share >= most).map(|(view, _)| view).collect())
}

/// For each pair of conditions on a join's inputs, the share of the join's bytes that satisfy it.
fn wanted_shares(lanes: &mut [Lane], join: usize, conditions: &[[Option<Expr>; 2]]) -> Option<Vec<f64>> {
    // Each lane, side and vnode, after the bytes up to its end.
    let (mut parts, mut bytes) = (Vec::new(), 0);
    for (index, Lane { circuit, state, .. }) in lanes.iter_mut().enumerate() {
        for side in [0, 1] {
            with_input((circuit, join), side, state, Epoch(0), |input| {
                for (vnode, size) in Vnode::all().map(|vnode| (vnode, input.size(vnode))).filter(|it| it.1 > 0) {
                    bytes += size;
                    parts.push((bytes, index, side, vnode));
                }
            });
        }
    }
    let compile = |side: usize| Vec::from_iter(conditions.iter().map(|it| it[side].as_ref().map(Program::compile)));
    let (programs, mut sums) = ([0, 1].map(compile), vec![0.0; conditions.len()]);
    for point in (0..SAMPLED_VNODES).map(|n| bytes * (2 * n + 1) / (2 * SAMPLED_VNODES)) {
        let &(_, lane, side, vnode) = parts.get(parts.partition_point(|(end, ..)| *end <= point))?;
        let Lane { circuit, state, .. } = &mut lanes[lane];
        let shares = with_input((circuit, join), side, state, Epoch(0), |it| it.shares(vnode, &programs[side]))?;
        sums.iter_mut().zip(shares).for_each(|(sum, share)| *sum += share / SAMPLED_VNODES as f64);
    }
    Some(sums)
}

/// One pass over the rows of a narrowed join, which begins when the disk is full.
///
/// Every reader turns away what comes of those rows, so no answer depends on when or whether a member deletes them.
pub struct Purge {
    pub vertex: usize,
    filters: [Option<Program>; 2],
    next_vnode: AtomicUsize,
}

impl Purge {
    pub fn new(vertex: usize, narrowing: &Narrowing) -> Purge {
        let filters = [0, 1].map(|side| narrowing.filter(side).as_ref().map(Program::compile));
        Purge { vertex, filters, next_vnode: 0.into() }
    }

    fn may_free_more(&self) -> bool {
        self.next_vnode.load(Relaxed) < VNODES
    }

    /// Does one epoch's part, if any is due. `reading` is told of each number of bytes before they are read.
    pub fn advance(&self, circuit: &Circuit, state: &mut State, epoch: Epoch, owned: &[bool], reading: impl Fn(u64)) {
        let is_due = self.may_free_more() && (self.next_vnode.load(Relaxed) > 0 || state.is_disk_full());
        // The rows that were deleted earlier must first have been flushed.
        if !is_due || state.has_long_journals(holder(circuit, self.vertex)) {
            return;
        }
        let mut bytes = 0;
        while bytes < PURGED_BYTES_PER_EPOCH && self.may_free_more() {
            let vnode = Vnode(self.next_vnode.fetch_add(1, Relaxed) as u16);
            for (side, filter) in self.filters.iter().enumerate().filter(|_| owned[vnode.index()]) {
                let Some(filter) = filter else { continue };
                with_input((circuit, self.vertex), side, state, epoch, |input| {
                    let size = input.size(vnode);
                    if (1..=PURGED_VNODE_BYTES_MAX).contains(&size) {
                        reading(size);
                        input.retain(vnode, filter);
                        bytes += size;
                    }
                });
            }
        }
    }
}
