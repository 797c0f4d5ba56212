//! Records on their way from the sending half of an operator to its receiving half.
//!
//! A payload is all that one worker has for another in one stage. It is a series of runs, each of them a node, a
//! length, and so many bytes of records for that node. A record is its vnode, its length and its bytes. So payloads
//! concatenate, and a receiver need not touch a record until just before its operator does.

use bytes::Bytes;
use freshet_plan::{NodeId, Placement};
use freshet_protocol::{Epoch, Rank, VNODES, Vnode};
use freshet_rows::{Malformed, key_hash, varint, vnode_of_hash};
use freshet_scalar::Error;

use crate::Errors;

/// A node's records go on in a new run after this many bytes, since a run's length has 32 bits.
const RUN_BYTES_MAX: usize = 1 << 30;

/// Bytes whose meaning only the operator knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Record<'a> {
    pub vnode: Vnode,
    pub bytes: &'a [u8],
}

impl Record<'_> {
    /// Appends it in the form that [`Records`] reads.
    pub fn encode(self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.vnode.0.to_le_bytes());
        varint::put_bytes(out, self.bytes);
    }

    /// How many bytes [`Record::encode`] appends.
    pub fn encoded_bytes(self) -> usize {
        size_of::<Vnode>() + (self.bytes.len() | 1).ilog2() as usize / 7 + 1 + self.bytes.len()
    }
}

/// One stage's payloads while they are written, one for each rank.
pub struct Payloads(Vec<Payload>);

struct Payload {
    bytes: Vec<u8>,
    /// Room for so many is made when the first record comes. In a large team, most payloads of most stages get none.
    expected_bytes: usize,
    /// The node of the last run, and where its records start.
    run: Option<(NodeId, usize)>,
}

impl Payload {
    #[cold]
    fn start_run(&mut self, node: NodeId) {
        self.end_run();
        self.bytes.reserve_exact(std::mem::take(&mut self.expected_bytes));
        self.bytes.extend_from_slice(&node.0.to_le_bytes());
        self.bytes.extend_from_slice(&[0; 4]);
        self.run = Some((node, self.bytes.len()));
    }

    fn end_run(&mut self) {
        if let Some((_, start)) = self.run {
            let len = u32::try_from(self.bytes.len() - start).expect("a run under 4 GiB");
            self.bytes[start - 4..start].copy_from_slice(&len.to_le_bytes());
        }
    }
}

impl Payloads {
    /// `bytes` are about how many each will have.
    pub fn new(members: usize, bytes: usize) -> Self {
        Self((0..members).map(|_| Payload { bytes: Vec::new(), expected_bytes: bytes, run: None }).collect())
    }

    #[inline(always)]
    fn put(&mut self, node: NodeId, owners: &[Rank], vnode: Vnode, parts: &[&[u8]]) {
        let len = parts.iter().map(|part| part.len()).sum::<usize>();
        let payloads = match owners.get(vnode.index()) {
            Some(owner) => std::slice::from_mut(&mut self.0[owner.index()]),
            None => &mut self.0[..],
        };
        for payload in payloads {
            if payload.run.is_none_or(|(last, start)| last != node || payload.bytes.len() - start > RUN_BYTES_MAX) {
                payload.start_run(node);
            }
            let bytes = &mut payload.bytes;
            varint::put_prefix(bytes, vnode.0.to_le_bytes(), size_of::<Vnode>());
            varint::put(bytes, len as u64);
            for part in parts {
                freshet_state::append(bytes, part);
            }
        }
    }

    /// The bytes that have been allocated and not filled yet.
    pub fn spare_bytes(&self) -> usize {
        self.0.iter().map(|payload| payload.bytes.capacity() - payload.bytes.len()).sum()
    }

    pub fn finish(mut self) -> Vec<Bytes> {
        self.0.iter_mut().for_each(Payload::end_run);
        self.0.into_iter().map(|payload| payload.bytes.into()).collect()
    }
}

/// Which of a worker's lanes has a vnode.
///
/// An operator keeps its keys on consecutive vnodes, or on those at a stride that is a power of two. The factor was searched
/// for to spread both kinds evenly.
pub fn lane_of(vnode: Vnode, lanes: usize) -> usize {
    static BLOCK: std::sync::LazyLock<usize> = std::sync::LazyLock::new(|| knob("W_BLOCK", 1));
    if *BLOCK > 1 { return (vnode.index() / *BLOCK * 2531 % 4096) * lanes / 4096; }
    vnode.index() * 767 % VNODES * lanes / VNODES
}
pub fn knob(name: &str, usual: usize) -> usize { std::env::var(name).map_or(usual, |it| it.parse().unwrap())
}

/// Divides payloads into so many, by the owners of their records' vnodes. Each gets the records for [`Vnode::SHARED`].
pub fn divide_payloads(payloads: &[Bytes], owners: &[Rank], parts: usize) -> Result<Vec<Bytes>, Malformed> {
    let bytes: usize = payloads.iter().map(Bytes::len).sum();
    let mut divided = Payloads::new(parts, (bytes + bytes / 4) / parts);
    for mut payload in payloads.iter().map(|payload| &payload[..]) {
        while !payload.is_empty() {
            let (node, records) = Records::take(&mut payload)?;
            records.visit(|Record { vnode, bytes }| divided.put(node, owners, vnode, &[bytes]))?;
        }
    }
    Ok(divided.finish())
}

/// Where a sending half writes.
pub struct Outbox<'a> {
    node: NodeId,
    placed_as: Placement,
    owners: &'a [Rank],
    local: Option<Vnode>,
    neighbours: Neighbours<'a>,
    payloads: &'a mut Payloads,
    errors: &'a mut dyn Errors,
    sent: usize,
}

/// The threads with which one thread may pool work that any of them could do.
#[derive(Clone, Copy, Default)]
pub struct Neighbours<'a> {
    /// This worker.
    pub me: Rank,
    /// For each rank, a vnode of the thread that corresponds to this one, if it owns any.
    pub vnodes: &'a [Option<Vnode>],
    /// How many lanes this worker has, and so most likely each of the others.
    pub lanes: usize,
    /// The epoch that is running. Neighbours take turns by it.
    pub epoch: Epoch,
    /// How many rows all of them together send to the node in this epoch, if that is known even roughly.
    pub rows: Option<u64>,
}

impl<'a> Outbox<'a> {
    /// `local` is a vnode that this thread owns, if there is any.
    pub fn new(
        node: NodeId,
        owners: &'a [Rank],
        local: Option<Vnode>,
        payloads: &'a mut Payloads,
        errors: &'a mut dyn Errors,
    ) -> Self {
        let placed_as = Placement::on_all_vnodes(node.0);
        Self { node, placed_as, owners, local, neighbours: Neighbours::default(), payloads, errors, sent: 0 }
    }

    /// Without this, the node uses all vnodes, with its id as the seed.
    #[must_use]
    pub fn placed_as(self, placed_as: Placement) -> Self {
        Self { placed_as, ..self }
    }

    /// Without this, [`Outbox::pooling_vnode`] is always the local one.
    #[must_use]
    pub fn among(self, neighbours: Neighbours<'a>) -> Self {
        Self { neighbours, ..self }
    }

    /// Where to send records that any thread can handle, so that those of `workers` workers, a power of two, meet on one.
    ///
    /// Workers with adjacent ranks form a group, and `task` and the epoch choose one of them. Whoever is chosen in a group
    /// is also chosen in the half of it that it belongs to, so workers that differ in `workers` still choose few threads.
    pub fn pooling_vnode(&self, workers: usize, task: u64) -> Vnode {
        let Neighbours { me, vnodes, epoch, .. } = self.neighbours;
        let turn = key_hash(&(task << 32 ^ epoch.0).to_le_bytes()) as usize;
        let chosen = me.index() & !(workers - 1) | turn & (workers - 1);
        vnodes.get(chosen).copied().flatten().unwrap_or(self.local_vnode())
    }

    /// If the epoch has too few rows to give each of all workers' lanes `rows_each`, a vnode of each of the lanes that are to get them all.
    ///
    /// Senders with equally many lanes find the same ones. Those differ from node to node, and hand over to others every `epochs` epochs. A worker
    /// is chosen as often as its share of the vnodes says, so one that has been relieved of most of them seldom is.
    pub fn few_lanes(&self, rows_each: u64, epochs: u64) -> Option<Vec<Vnode>> {
        let Neighbours { epoch, rows, .. } = self.neighbours;
        let wanted = rows?.div_ceil(rows_each).next_power_of_two() as usize;
        (2 * wanted <= self.all_lanes()).then(|| {
            let own = key_hash(&self.placed_as.seed.to_le_bytes());
            let first = vnode_of_hash(key_hash(&(own ^ ((epoch.0 + own % epochs) / epochs)).to_le_bytes())).index();
            let (mut is_chosen, lanes) = (vec![false; self.all_lanes()], self.neighbours.lanes.max(1));
            let place = |vnode: usize| self.owners[vnode].index() * lanes + lane_of(Vnode(vnode as u16), lanes);
            let has_new_owner = |vnode: &usize| !std::mem::replace(&mut is_chosen[place(*vnode)], true);
            let vnodes = (first..self.owners.len()).chain(0..first).filter(has_new_owner);
            vnodes.take(wanted).map(|vnode| Vnode(vnode as u16)).collect()
        })
    }

    /// Where to send records that should stay on this thread. It is the same throughout a generation, and is some other
    /// thread's vnode only if this one owns none. Even then it is mostly this worker's.
    pub fn local_vnode(&self) -> Vnode {
        let Neighbours { me, vnodes, .. } = self.neighbours;
 self.local.or_else(|| *vnodes.get(me.index())?).unwrap_or_default()
    }

    /// Whether records for [`Outbox::local_vnode`] come back to this very operator.
    pub fn owns_local_vnode(&self) -> bool {
        self.local.is_some()
    }

    /// Where to send records that any thread can handle, so that they go to the worker `distance` ranks after this one.
    pub fn distant_vnode(&self, distance: usize) -> Vnode {
        let Neighbours { me, vnodes, .. } = self.neighbours;
        vnodes.get((me.index() + distance) % self.workers()).copied().flatten().unwrap_or(self.local_vnode())
    }

    /// The epoch that the records are for.
    pub fn epoch(&self) -> Epoch {
        self.neighbours.epoch
    }

    /// Counts bytes that the operator keeps in place of a record, until its receiving half runs, as if they had been sent.
    pub fn hold(&mut self, bytes: usize) {
        self.sent += bytes;
    }

    /// Sends these parts, end to end, as one record. Every worker gets one for [`Vnode::SHARED`].
    #[inline]
    pub fn send(&mut self, vnode: Vnode, parts: &[&[u8]]) {
        let copies = if vnode == Vnode::SHARED { self.payloads.0.len() } else { 1 };
        self.sent += copies * (3 + parts.iter().map(|part| part.len()).sum::<usize>());
        self.payloads.put(self.node, self.owners, vnode, parts);
    }

    /// As [`Outbox::send`] of these three parts, and quicker if they are short. One whose length is a constant costs next to nothing.
    #[inline(always)]
    pub fn send_short(&mut self, vnode: Vnode, [first, second, third]: [&[u8]; 3]) {
        let len = first.len() + second.len() + third.len();
        if let Some(owner) = self.owners.get(vnode.index())
            && let Payload { bytes, run: Some((node, start)), .. } = &mut self.payloads.0[owner.index()]
            && *node == self.node
            && bytes.len() - *start <= RUN_BYTES_MAX
            && len < 0x80
        {
            let [low, high] = vnode.0.to_le_bytes();
            freshet_state::append_all(bytes, [&[low, high, len as u8], first, second, third]);
            self.sent += 3 + len;
        } else {
            self.send(vnode, &[first, second, third]);
        }
    }

    /// Places a key differently for each node, so that many nodes with the same few keys still use all workers.
    #[inline]
    pub fn own_vnode(&self, key: &[u8]) -> Vnode {
        vnode_of_hash(key_hash(key) ^ u64::from(self.placed_as.seed).wrapping_mul(0x9e37_79b9_7f4a_7c15))
    }

    /// Where the node keeps its keys.
    pub fn placement(&self) -> Placement {
        self.placed_as
    }

    /// How many workers there are in this generation.
    pub fn workers(&self) -> usize {
        self.payloads.0.len()
    }

    /// About how many lanes they have together.
    pub fn all_lanes(&self) -> usize {
        self.workers() * self.neighbours.lanes.max(1)
    }

    /// About how many bytes went through it.
    pub fn sent(&self) -> usize {
        self.sent
    }
}

impl Errors for Outbox<'_> {
    fn error(&mut self, output: Option<u32>, error: &Error, count: i64) {
        self.errors.error(output, error, count);
    }
}

/// Records for one node, still unread.
#[derive(Clone, Copy)]
pub struct Records<'a>(&'a [u8]);

impl<'a> Records<'a> {
    /// Those that [`Record::encode`] has written.
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    /// Their size.
    pub fn bytes(self) -> usize {
        self.0.len()
    }

    /// Takes the first run off a payload.
    pub fn take(payload: &mut &'a [u8]) -> Result<(NodeId, Self), Malformed> {
        let mut number = || Some(u32::from_le_bytes(payload.split_off(..4)?.try_into().ok()?));
        let run = number().zip(number()).and_then(|(node, len)| Some((node, payload.split_off(..len as usize)?)));
        run.map(|(node, records)| (NodeId(node), Self(records)))
            .ok_or_else(|| Malformed("a payload is cut short".into()))
    }

    #[inline]
    pub fn visit(mut self, mut visit: impl FnMut(Record<'a>)) -> Result<(), Malformed> {
        while let Some((vnode, mut rest)) = self.0.split_first_chunk() {
            let vnode = Vnode(u16::from_le_bytes(*vnode));
            let Some(bytes) = varint::take_bytes(&mut rest).filter(|_| vnode <= Vnode::SHARED) else { break };
            visit(Record { vnode, bytes });
            self.0 = rest;
        }
        if self.0.is_empty() { Ok(()) } else { Err(Malformed("a record is cut short, or for no vnode".into())) }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    struct NoErrors;

    impl Errors for NoErrors {
        fn error(&mut self, _output: Option<u32>, _error: &Error, _count: i64) {}
    }

    /// The vnodes that 64 workers choose in an epoch, if each owns the vnode of its own number.
    fn chosen(epoch: u64, workers_of: impl Fn(u16) -> usize) -> BTreeSet<Vnode> {
        let vnodes: Vec<_> = (0..64).map(|rank| Some(Vnode(rank))).collect();
        let choose = |rank: u16| {
            let (mut payloads, mut errors) = (Payloads::new(64, 0), NoErrors);
            let outbox = Outbox::new(NodeId(1), &[], Some(Vnode(rank)), &mut payloads, &mut errors);
            let neighbours =
                Neighbours { me: Rank(rank), vnodes: &vnodes, epoch: Epoch(epoch), ..Neighbours::default() };
            outbox.among(neighbours).pooling_vnode(workers_of(rank), 7)
        };
        (0..64).map(choose).collect()
    }

    #[test]
    fn the_vnodes_of_an_operator_are_spread_over_all_lanes() {
        for (lanes, stride) in (1..=32).flat_map(|lanes| [1, 16].map(|stride| (lanes, stride))) {
            let mut counts = vec![0; lanes];
            (0..256).for_each(|at| counts[lane_of(Vnode((3001 + at * stride) % VNODES as u16), lanes)] += 1);
            assert!(counts.iter().all(|count| count * lanes <= 3 * 256 / 2), "{counts:?} at a stride of {stride}");
        }
    }

    #[test]
    fn few_rows_go_to_few_lanes_of_one_worker() {
        let (owners, mut payloads, mut errors) = ([Rank(0); VNODES], Payloads::new(1, 0), NoErrors);
        let outbox = Outbox::new(NodeId(1), &owners, None, &mut payloads, &mut errors);
        let few = outbox.among(Neighbours { lanes: 8, rows: Some(40), ..Neighbours::default() }).few_lanes(10, 1);
        assert_eq!(BTreeSet::from_iter(few.unwrap().into_iter().map(|vnode| lane_of(vnode, 8))).len(), 4);
    }

    #[test]
    fn few_workers_take_turns_and_spare_one_that_has_been_relieved() {
        let owners = Vec::from_iter(Vnode::all().map(|Vnode(vnode)| Rank(if vnode == 0 { 7 } else { vnode % 7 })));
        let (mut payloads, mut errors, mut turns) = (Payloads::new(8, 0), NoErrors, [0; 8]);
        for epoch in (0..700).map(Epoch) {
            let outbox = Outbox::new(NodeId(1), &owners, None, &mut payloads, &mut errors);
            let few = outbox.among(Neighbours { epoch, rows: Some(20), ..Neighbours::default() }).few_lanes(10, 1);
            let ranks = BTreeSet::from_iter(few.unwrap().iter().map(|vnode| owners[vnode.index()]));
            assert_eq!(ranks.len(), 2);
            ranks.iter().for_each(|rank| turns[rank.index()] += 1);
        }
        assert!(turns[..7].iter().all(|turns| (150..250).contains(turns)) && turns[7] < 5, "{turns:?}");
    }

    #[test]
    fn pooled_work_meets_on_few_workers_and_they_take_turns() {
        assert_eq!([1, 4, 16].map(|workers| chosen(1, |_| workers).len()), [64, 16, 4]);
        assert!(chosen(1, |rank| 4 << (rank % 3)).is_subset(&chosen(1, |_| 4)));
        assert_eq!((0..200).flat_map(|epoch| chosen(epoch, |_| 16)).collect::<BTreeSet<_>>().len(), 64);
    }
}
