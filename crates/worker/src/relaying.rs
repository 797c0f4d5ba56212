//! A member's side of [relays](freshet_protocol::relay): it sends its vnodes' changes, takes those of others, and fetches the
//! tails that it lacks when a generation resumes.
//!
//! To the engine a relay is a checkpoint: it is saved, forgotten and stepped back to like one. So an owner can't describe again what
//! it has relayed, and its next checkpoint consists of its tails and of what has changed since.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use freshet_protocol::control::{Assignment, Fault};
use freshet_protocol::peer::{Body, Envelope};
use freshet_protocol::relay::{Delta, Link, RelayOrder, Relayed};
use freshet_protocol::step::Step;
use freshet_protocol::{Address, Epoch, Extent, Kind, Message, ObjectKey, Peer, Rank, Vnode};
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use tokio::time::Instant;

use crate::aside;
use crate::checkpoint::link::{Packer, Section};
use crate::jobs::{Outcome, Task};
use crate::member::Io;
use crate::node::Worker;

/// A message ends with the link that takes it past this size. An epoch's frame may have to wait for one.
const MESSAGE_BYTES: usize = 192 << 10;
/// A batch ends with the section that takes it past this size, and then packs to about one message.
const BATCH_BYTES: usize = 2 * MESSAGE_BYTES;
/// One batch is packed at a time for so many of the worker's threads, beside one that is about to be sent.
const THREADS_PER_PACKER: usize = 8;
/// Missing tails are asked for again after this long without an answer, and given up after so many times.
const ASK_INTERVAL: Duration = Duration::from_millis(400);
const ASKS_MAX: u32 = 4;

/// For one generation.
#[derive(Default)]
pub struct Relaying {
    /// Those that have not begun, oldest first.
    pending: VecDeque<RelayOrder>,
    /// Whether one has begun, and is not among the tails yet.
    is_running: bool,
    /// Up to here, the owned vnodes' changes are in the checkpoint or in their tails.
    pub captured: Step,
    /// The newest that is among the tails, and the vnodes whose tails must reach it before it is reported.
    unreported: Option<(Relayed, Vec<Vnode>)>,
    pub reported: Option<Relayed>,
    /// The newest that all members have reported, and the one before it.
    pub settled: [Step; 2],
    pub newest_settled: Option<Relayed>,
    /// Whom it has sent anything.
    pub dialed: BTreeSet<Address>,
    /// When it last asked for tails or got some, and how often it has asked since it got any.
    asked: Option<(Instant, u32)>,
}

/// The engine's half of a relay is done.
pub struct Changes {
    after: Step,
    order: RelayOrder,
    sections: Vec<(Vnode, Bytes)>,
}

/// What one message has of a relay. It is for the heirs at these positions in [`RelayOrder::heirs`].
pub struct Batch<T = Vec<Delta>> {
    heirs: Vec<usize>,
    contents: T,
}

/// Vnodes with their sections, which are empty where nothing has changed.
type Unpacked = Vec<(Vnode, Bytes)>;

/// The rest of a relay. Each batch is sent as soon as it is packed, so the network gets no burst that frames would queue behind.
pub struct Packing {
    after: Step,
    order: RelayOrder,
    batches: BoxStream<'static, Batch>,
    bytes: usize,
}

impl Relaying {
    pub fn new(start: Step) -> Relaying {
        Relaying { captured: start, settled: [start; 2], ..Relaying::default() }
    }

    pub fn order(&mut self, order: RelayOrder) {
        if Step::from(order.epoch) > self.pending.back().map_or(self.captured, |last| last.epoch.into()) {
            self.pending.push_back(order);
        }
    }

    /// A save of this step has been ordered. If that lies before a relay's epoch, the members have paused short of it.
    pub fn drop_orders_after(&mut self, step: Step) {
        self.pending.retain(|order| Step::from(order.epoch) <= step);
    }

    /// Whether a save of this step has to wait for a relay.
    pub fn holds_up(&self, step: Step) -> bool {
        self.is_running || self.pending.front().is_some_and(|order| Step::from(order.epoch) <= step)
    }

    pub fn committed(&mut self, checkpoint: Step) {
        self.captured = self.captured.max(checkpoint);
        self.pending.retain(|order| Step::from(order.epoch) > checkpoint);
    }
}

/// The batches go to the heirs by turns, and each owner begins with another heir, so that none gets all at once.
fn batches(assignment: &Assignment, order: &RelayOrder, sections: Vec<(Vnode, Bytes)>) -> Vec<Batch<Unpacked>> {
    let (mut sections, mut heirs) = (BTreeMap::from_iter(sections), BTreeMap::<Vnode, Vec<usize>>::new());
    for (position, (.., vnodes)) in order.heirs.iter().enumerate() {
        let shared = vnodes.contains(&Vnode(0)).then_some(&Vnode::SHARED);
        vnodes.iter().chain(shared).for_each(|vnode| heirs.entry(*vnode).or_default().push(position));
    }
    let mut groups = BTreeMap::<Vec<usize>, Unpacked>::new();
    for vnode in saved_vnodes(assignment) {
        let section = sections.remove(&vnode).unwrap_or_default();
        groups.entry(heirs.remove(&vnode).unwrap_or_default()).or_default().push((vnode, section));
    }
    assert!(sections.is_empty(), "the engine saves only owned vnodes");
    groups.values_mut().for_each(|group| group.sort_by_key(|(vnode, _)| vnode.position()));
    let (mut groups, mut batches) = (VecDeque::from_iter(groups), Vec::new());
    groups.rotate_left(assignment.me.index().checked_rem(groups.len()).unwrap_or(0));
    while let Some((heirs, mut rest)) = groups.pop_front() {
        let mut bytes = 0;
        let fits = |(_, section): &&(Vnode, Bytes)| {
            bytes += section.len();
            bytes - section.len() < BATCH_BYTES
        };
        let count = rest.iter().take_while(fits).count();
        batches.push(Batch { heirs: heirs.clone(), contents: rest.drain(..count).collect() });
        groups.extend((!rest.is_empty()).then_some((heirs, rest)));
    }
    batches
}

impl Batch<Unpacked> {
    /// Its links are named by their first vnodes in `object`, which is never written.
    async fn pack(self, after: Step, epoch: Epoch, object: ObjectKey) -> Batch {
        let (unchanged, changed): (Unpacked, _) = self.contents.into_iter().partition(|(_, bytes)| bytes.is_empty());
        let delta = |vnodes, link| Delta { after, upto: epoch.into(), vnodes, link };
        let mut deltas = vec![delta(unchanged.into_iter().map(|(vnode, _)| vnode).collect(), None)];
        let (mut packer, mut changed, mut link_bytes) = (Packer::new(u64::MAX), changed.into_iter().peekable(), 0);
        while let Some((vnode, bytes)) = changed.next() {
            link_bytes += bytes.len();
            packer.add(vnode, &[Section { epoch, bytes }]).await;
            if packer.is_full(false) || changed.peek().is_none() {
                let (frames, vnodes) = packer.take_frames().await;
                let name = Extent { object, offset: vnodes[0].0.into(), len: 0 };
                let section_bytes = (std::mem::take(&mut link_bytes) / vnodes.len()) as u32;
                deltas.push(delta(vnodes, Some(Link { name, section_bytes, bytes: frames.concat().into() })));
            }
        }
        Batch { heirs: self.heirs, contents: deltas }
    }
}

impl Packing {
    fn next(mut self) -> BoxFuture<'static, Io> {
        async move { Io::Packed(self.batches.next().await, self) }.boxed()
    }
}

/// The vnodes that a member saves.
pub fn saved_vnodes(assignment: &Assignment) -> Vec<Vnode> {
    let owns = |vnode: &Vnode| assignment.owners[vnode.index()] == assignment.me;
    Vnode::all().filter(owns).chain(owns(&Vnode(0)).then_some(Vnode::SHARED)).collect()
}

impl Worker {
    /// The engine's job for the next relay, if that is due.
    pub(crate) fn relay(&mut self) -> Option<Task> {
        let member = self.sound_member().filter(|member| member.saving.is_none())?;
        let (relaying, save) = (&mut member.relaying, member.save_ordered);
        // No hop may lead across a checkpoint, or the tails could not begin there.
        let is_due = |order: &mut RelayOrder| {
            let upto = Step::from(order.epoch);
            let is_next = if member.save_pending.is_some() { upto <= save } else { save <= relaying.captured };
            !relaying.is_running && is_next && member.pipeline.has_reached(upto)
        };
        let order = relaying.pending.pop_front_if(is_due)?;
        let after = relaying.captured;
        relaying.is_running = true;
        Some(Box::new(move |engine| {
            Outcome::Relaying(Changes { after, sections: engine.save(after, order.epoch.into(), &[]), order })
        }))
    }

    pub(crate) fn pack_relay(&mut self, Changes { after, order, sections }: Changes) {
        let Some(member) = &mut self.member else { return };
        let (epoch, has_threads) = (order.epoch, self.config.cache.is_some());
        let object = ObjectKey { kind: Kind::State, born: epoch, nonce: self.store.nonce() };
        let batches = stream::iter(batches(&member.assignment, &order, sections))
            .map(move |batch| aside::briefly(has_threads, batch.pack(after, epoch, object)))
            .buffered(1 + usize::from(self.config.threads).div_ceil(THREADS_PER_PACKER));
        member.io.push(Packing { after, order, batches: batches.boxed(), bytes: 0 }.next());
    }

    pub(crate) fn send_relay(&mut self, batch: Option<Batch>, mut rest: Packing) {
        let member = self.member.as_mut().expect("the work was the member's");
        if rest.after != member.relaying.captured {
            // An earlier leader's checkpoint has been committed meanwhile.
            member.relaying.is_running = false;
        } else if let Some(Batch { heirs, contents }) = batch {
            let heirs = Vec::from_iter(heirs.iter().map(|at| &rest.order.heirs[*at]).map(|it| (it.0, it.1.clone())));
            rest.bytes += contents.iter().flat_map(|delta| &delta.link).map(|link| link.bytes.len()).sum::<usize>();
            member.io.push(rest.next());
            contents.iter().for_each(|delta| self.holdings.tails.add(delta));
            heirs.iter().for_each(|(rank, address)| self.send_to(*rank, address, Body::Deltas(contents.clone())));
        } else {
            let RelayOrder { epoch, inherited, .. } = rest.order;
            tracing::debug!(%epoch, bytes = rest.bytes, "relayed");
            (member.relaying.is_running, member.relaying.captured) = (false, epoch.into());
            self.holdings.relayed = epoch.into();
            let relayed = Relayed { epoch, late_rows: member.pipeline.late_rows(epoch.into()) };
            member.relaying.unreported = Some((relayed, inherited));
            self.report_relay();
        }
    }

    fn send_to(&mut self, to: Rank, address: &Address, body: Body) {
        let Some(member) = &mut self.member else { return };
        member.relaying.dialed.insert(address.clone());
        let envelope = Envelope { generation: self.generation, from: member.assignment.me, to, body };
        self.network.send(&Peer::Dialed(address.clone()), Message::Exchange(envelope));
    }

    fn send_deltas(&mut self, to: Rank, address: &Address, deltas: Vec<Delta>) {
        let (mut deltas, mut message, mut bytes) = (deltas.into_iter().peekable(), Vec::new(), 0);
        while let Some(delta) = deltas.next() {
            bytes += delta.link.as_ref().map_or(0, |link| link.bytes.len());
            message.push(delta);
            if bytes >= MESSAGE_BYTES || deltas.peek().is_none() {
                self.send_to(to, address, Body::Deltas(std::mem::take(&mut message)));
                bytes = 0;
            }
        }
    }

    /// Reports the newest relay once the others' have come too.
    pub(crate) fn report_relay(&mut self) {
        let Some(member) = &mut self.member else { return };
        let has_all = |(relayed, inherited): &mut (Relayed, Vec<Vnode>)| {
            let (checkpoint, upto) = (self.holdings.checkpoint, Step::from(relayed.epoch));
            upto <= checkpoint || inherited.iter().all(|vnode| self.holdings.tails.cover(*vnode, checkpoint, upto))
        };
        if let Some((relayed, _)) = member.relaying.unreported.take_if(has_all) {
            member.relaying.reported = Some(relayed);
        }
    }

    pub(crate) fn settle_relay(&mut self, relayed: Relayed) {
        let Some(relaying) = self.member.as_mut().map(|member| &mut member.relaying) else { return };
        let step = Step::from(relayed.epoch);
        if relaying.settled[0] < step && step <= relaying.captured {
            (relaying.settled, relaying.newest_settled) = ([step, relaying.settled[0]], Some(relayed));
            self.copies.follow_relay();
        }
    }

    /// Takes a message of the present generation.
    pub(crate) fn take_envelope(&mut self, way: Peer, envelope: Envelope) {
        let Some(member) = &mut self.member else { return };
        match envelope.body {
            Body::Deltas(deltas) => {
                deltas.iter().for_each(|delta| self.holdings.tails.add(delta));
                member.relaying.asked.iter_mut().for_each(|asked| *asked = (Instant::now(), 0));
                self.report_relay();
            }
            Body::AskForTails(vnodes) => {
                let Assignment { resume, checkpoint, .. } = &member.assignment;
                let Some(address) = resume.as_ref().and_then(|(_, all)| all.get(envelope.from.index())).cloned() else {
                    return;
                };
                let deltas = self.holdings.tails.deltas(&vnodes, checkpoint.step, member.assignment.start());
                self.send_deltas(envelope.from, &address, deltas);
            }
            _ => member.receive(way, envelope),
        }
    }

    /// Whether the member has the tails of the vnodes that it starts with. If not, it asks all others, since a loss that was not
    /// foreseen gives vnodes to workers that were not their successors.
    pub(crate) fn has_tails(&mut self) -> bool {
        let Some(member) = self.member.as_mut().filter(|member| !member.is_running()) else { return true };
        let Some((_, addresses)) = &member.assignment.resume else { return true };
        let lacking = self.holdings.lacking_tails(member.assignment.start());
        if lacking.is_empty() {
            return true;
        }
        let asked = &mut member.relaying.asked;
        if member.fault.is_some() || asked.is_some_and(|(when, _)| when.elapsed() < ASK_INTERVAL) {
            return false;
        }
        let asks = asked.map_or(0, |(_, asks)| asks);
        if asks == ASKS_MAX {
            member.fail(Fault::LacksTails);
            return false;
        }
        *asked = Some((Instant::now(), asks + 1));
        tracing::info!(vnodes = lacking.len(), "asking the other members for tails");
        let (me, addresses) = (member.assignment.me, addresses.clone());
        for (rank, address) in (0..).map(Rank).zip(addresses).filter(|(rank, _)| *rank != me) {
            self.send_to(rank, &address, Body::AskForTails(lacking.clone()));
        }
        false
    }
}
