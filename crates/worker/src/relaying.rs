//! A member's side of [relays](freshet_protocol::relay): it sends its vnodes' changes, takes those of others, and fetches the
//! tails that it lacks when a generation resumes.
//!
//! To the engine a relay is a checkpoint: it is saved, forgotten and stepped back to like one. So an owner can't describe again what
//! it has relayed, and its next checkpoint consists of its tails and of what has changed since.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use freshet_protocol::control::{Assignment, Fault};
use freshet_protocol::peer::{Body, Envelope};
use freshet_protocol::relay::{Delta, Link, RelayOrder, Relayed};
use freshet_protocol::step::Step;
use freshet_protocol::{Address, Epoch, Extent, Kind, Message, ObjectKey, Peer, Rank, Vnode};
use futures::FutureExt;
use tokio::time::Instant;

use crate::checkpoint::link::{Packer, Section};
use crate::jobs::{Outcome, Task};
use crate::member::Io;
use crate::node::Worker;

/// A message ends with the link that takes it past this size.
const MESSAGE_BYTES: usize = 1 << 20;
/// Missing tails are asked for again after this long without an answer, and given up after so many times.
const ASK_INTERVAL: Duration = Duration::from_millis(400);
const ASKS_MAX: u32 = 4;

/// For one generation.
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
    /// When it last asked for tails or got some, and how often it has asked since it got any.
    asked: Option<(Instant, u32)>,
}

/// The engine's half of a relay is done.
pub struct Changes {
    after: Step,
    order: RelayOrder,
    sections: Vec<(Vnode, Bytes)>,
}

/// A relay's deltas, by the positions in [`RelayOrder::heirs`] of those who get them.
pub struct Packed {
    order: RelayOrder,
    deltas: Vec<(Vec<usize>, Delta)>,
}

impl Relaying {
    pub fn new(start: Step) -> Relaying {
        let (pending, is_running, unreported, reported, asked) = Default::default();
        Relaying { pending, is_running, captured: start, unreported, reported, settled: [start; 2], asked }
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

impl Changes {
    /// Packs the vnodes that have the same heirs together. `name` is that of an object which is never written.
    async fn pack(self, owned: Vec<Vnode>, name: ObjectKey) -> Packed {
        let Changes { after, order, sections } = self;
        let (mut sections, mut heirs) = (BTreeMap::from_iter(sections), BTreeMap::<Vnode, Vec<usize>>::new());
        for (position, (.., vnodes)) in order.heirs.iter().enumerate() {
            vnodes.iter().chain([&Vnode::SHARED]).for_each(|vnode| heirs.entry(*vnode).or_default().push(position));
        }
        let mut groups = BTreeMap::<Vec<usize>, Vec<Vnode>>::new();
        owned
            .into_iter()
            .for_each(|vnode| groups.entry(heirs.remove(&vnode).unwrap_or_default()).or_default().push(vnode));
        let (mut packer, mut deltas, upto) = (Packer::for_relay(), Vec::new(), Step::from(order.epoch));
        for (heirs, mut vnodes) in groups {
            vnodes.sort_by_key(|vnode| vnode.position());
            let changed = Vec::from_iter(vnodes.extract_if(.., |vnode| sections.contains_key(vnode)));
            deltas.push((heirs.clone(), Delta { after, upto, vnodes, link: None }));
            for vnode in &changed {
                let bytes = sections.remove(vnode).expect("it has changed");
                packer.add(*vnode, &[Section { epoch: order.epoch, bytes }]).await;
                if packer.is_full(false) || changed.last() == Some(vnode) {
                    let (frames, vnodes) = packer.take_frames().await;
                    let name = Extent { object: name, offset: deltas.len() as u64, len: 0 };
                    let link = Some(Link { name, bytes: frames.concat().into() });
                    deltas.push((heirs.clone(), Delta { after, upto, vnodes, link }));
                }
            }
        }
        assert!(sections.is_empty(), "the engine saves only owned vnodes");
        Packed { order, deltas }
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

    pub(crate) fn pack_relay(&mut self, changes: Changes) {
        let Some(member) = &mut self.member else { return };
        let name = ObjectKey { kind: Kind::State, born: changes.order.epoch, nonce: self.store.nonce() };
        let packing = changes.pack(saved_vnodes(&member.assignment), name);
        member.io.push(crate::checkpoint::aside(&self.config, packing).map(Io::Packed).boxed());
    }

    pub(crate) fn send_relay(&mut self, Packed { order, deltas }: Packed) {
        let member = self.member.as_mut().expect("the work was the member's");
        let RelayOrder { epoch, heirs, inherited } = order;
        member.relaying.is_running = false;
        if deltas.iter().any(|(_, delta)| delta.after != member.relaying.captured) {
            // An earlier leader's checkpoint has been committed meanwhile.
            return;
        }
        deltas.iter().for_each(|(_, delta)| self.holdings.tails.add(delta));
        (member.relaying.captured, self.holdings.relayed) = (epoch.into(), epoch.into());
        let relayed = Relayed { epoch, late_rows: member.pipeline.late_rows(epoch.into()) };
        member.relaying.unreported = Some((relayed, inherited));
        let bytes: usize = deltas.iter().flat_map(|(_, delta)| &delta.link).map(|link| link.bytes.len()).sum();
        tracing::debug!(%epoch, bytes, "relaying");
        for (position, (rank, address, _)) in heirs.into_iter().enumerate() {
            let own = deltas.iter().filter(|(heirs, _)| heirs.contains(&position)).map(|(_, delta)| delta.clone());
            self.send_deltas(rank, &address, own.collect());
        }
        self.report_relay();
    }

    fn send_to(&mut self, to: Rank, address: &Address, body: Body) {
        let Some(member) = &self.member else { return };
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

    pub(crate) fn settle_relay(&mut self, epoch: Epoch) {
        let Some(relaying) = self.member.as_mut().map(|member| &mut member.relaying) else { return };
        let step = Step::from(epoch);
        if relaying.settled[0] < step && step <= relaying.captured {
            relaying.settled = [step, relaying.settled[0]];
            self.copies.follow_relay();
        }
    }

    /// Takes a message of the present generation.
    pub(crate) fn take_envelope(&mut self, envelope: Envelope) {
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
            _ => member.receive(envelope),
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
