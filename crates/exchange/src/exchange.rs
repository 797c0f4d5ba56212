//! The exchange's state machine, which ties together the route, the credits and the open shuffles.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use freshet_protocol::{Epoch, Rank, Stage};

use crate::ExchangeError;
use crate::credit::{Budget, Channel, Ledger};
use crate::frame::{self, Cargo, FRAME_BYTES_MAX, Header, Label, Rest};
use crate::parcel::{Allowance, Piece};
use crate::route::{Link, Route};
use crate::shuffle::{Arrivals, Shuffle};

/// How many epochs a peer may have open at one stage. Barriers need no credit, so nothing else bounds them. This is far
/// more than the coordinator admits, and a frame beyond it is an error.
const OPEN_EPOCHS_MAX: usize = 4096;
/// From this size on, relaying a payload costs more CPU time than a frame of its own.
const SHORTCUT_BYTES_MIN: u64 = 12 * 1024;

/// One worker's end of all shuffles of one generation.
pub struct Exchange {
    me: Rank,
    route: Route,
    budget: Budget,
    inbound: Vec<Link>,
    outbound: Vec<Link>,
    stages: BTreeMap<Stage, OpenEpochs>,
    ledger: Ledger,
    allowances: BTreeMap<Channel, Allowance>,
    /// The inbound channels that have delivered part of an epoch but not its barrier, each with that epoch.
    unfinished: BTreeMap<Channel, Epoch>,
    /// The outbound channels that may have a frame to send.
    stirred: BTreeSet<Channel>,
    queued: u64,
    /// As [`Exchange::take_traffic`].
    traffic: u64,
}

/// The epochs that are open at one stage.
#[derive(Default)]
struct OpenEpochs {
    shuffles: BTreeMap<Epoch, Shuffle>,
    /// The newest epoch that this worker has sent at this stage.
    sent: Epoch,
}

impl OpenEpochs {
    /// The due epoch: the oldest that this worker has sent and not yet taken.
    fn due(&self) -> Option<Epoch> {
        self.shuffles.iter().find(|(_, shuffle)| shuffle.sent && !shuffle.taken).map(|(&epoch, _)| epoch)
    }
}

impl Exchange {
    /// The exchange of the member with rank `me`. All members must have the same route and budget.
    pub fn new(me: Rank, route: Route, budget: Budget) -> Self {
        assert!(me.index() < route.members(), "rank {me} is not on {route:?}");
        let sorted = |links: BTreeSet<Link>| links.into_iter().collect();
        Self {
            me,
            budget,
            inbound: sorted(route.inbound(me).collect()),
            outbound: sorted(route.outbound(me).collect()),
            stages: BTreeMap::new(),
            ledger: Ledger::new(budget, route.clone()),
            allowances: BTreeMap::new(),
            unfinished: BTreeMap::new(),
            stirred: BTreeSet::new(),
            queued: 0,
            traffic: 0,
            route,
        }
    }

    /// Sends this worker's whole output for one stage of an epoch: a payload for each rank, its own included.
    ///
    /// All members must send the same epochs at each stage, in ascending order.
    pub fn send(&mut self, epoch: Epoch, stage: Stage, payloads: Vec<Bytes>) {
        assert_eq!(payloads.len(), self.route.members(), "there is a payload for each rank");
        let open = self.stages.entry(stage).or_default();
        assert!(epoch > open.sent, "epoch {epoch} follows {} at stage {stage}", open.sent);
        open.sent = epoch;
        self.traffic += payloads.iter().map(|payload| payload.len() as u64).sum::<u64>();
        self.shuffle(epoch, stage).sent = true;
        for (bytes, rank) in payloads.into_iter().zip(0..).filter(|(bytes, _)| !bytes.is_empty()) {
            self.dispatch(epoch, stage, Rank(rank), bytes);
        }
        self.stir(stage, 0);
        if self.stages[&stage].due() == Some(epoch) {
            self.admit(epoch, stage);
        }
    }

    /// Handles a frame that the [`Exchange::poll_frame`] of member `from` produced for this worker.
    pub fn receive(&mut self, from: Rank, frame: Bytes) -> Result<(), ExchangeError> {
        let (Header { grants, cargo }, body) = frame::decode(&frame)?;
        if grants.iter().any(|grant| !self.is_among(&self.outbound, Link { hop: grant.hop, peer: from })) {
            return Err(ExchangeError::Misrouted);
        }
        if let Some(cargo) = cargo {
            let channel = Channel { peer: from, stage: cargo.stage, hop: cargo.hop };
            self.check(channel, &cargo, body.len() as u64)?;
            self.unload(channel, cargo, body);
        }
        for grant in grants {
            let channel = Channel { peer: from, stage: grant.stage, hop: grant.hop };
            if let Some(allowance) = self.allowances.get_mut(&channel) {
                allowance.raise(grant.limit);
                self.stirred.insert(channel);
            }
        }
        Ok(())
    }

    /// The next frame to put on the network. Call it until it gives `None`, after any `send`, `receive` or `take`.
    pub fn poll_frame(&mut self) -> Option<(Rank, Bytes)> {
        loop {
            while let Some(&channel) = self.stirred.first() {
                if let Some((cargo, pieces)) = self.load(channel) {
                    let header = Header { grants: self.ledger.grants(channel.peer), cargo: Some(cargo) };
                    return Some((channel.peer, frame::encode(&header, &pieces)));
                }
                self.stirred.remove(&channel);
            }
            for channel in self.ledger.lend() {
                self.press(channel);
            }
            if self.stirred.is_empty() {
                let peer = self.ledger.urgent_peer()?;
                return Some((peer, frame::encode(&Header { grants: self.ledger.grants(peer), cargo: None }, &[])));
            }
        }
    }

    /// Takes this worker's input for one stage of an epoch. `None` until all of it has arrived, and earlier epochs have
    /// been taken.
    pub fn take(&mut self, epoch: Epoch, stage: Stage) -> Option<Arrivals> {
        let open = self.stages.get_mut(&stage).filter(|open| open.due() == Some(epoch))?;
        let shuffle = open.shuffles.get_mut(&epoch).filter(|shuffle| shuffle.has_own_input())?;
        let arrivals = shuffle.take();
        if shuffle.is_over() {
            open.shuffles.remove(&epoch);
        }
        if let Some(next) = open.due() {
            self.admit(next, stage);
        }
        self.traffic += arrivals.bytes();
        Some(arrivals)
    }

    /// The bytes that are waiting to be sent, both this worker's own and relayed ones. They are bounded by the number
    /// of open epochs.
    pub fn queued_bytes(&self) -> u64 {
        self.queued
    }

    /// The size of the payloads that this worker has sent or taken since the last call. What it relays does not count.
    pub fn take_traffic(&mut self) -> u64 {
        std::mem::take(&mut self.traffic)
    }

    /// The bytes that count against the [`Budget`].
    pub fn held_bytes(&self) -> u64 {
        self.ledger.held()
    }

    /// The peers whose missing barrier or credit holds up the oldest stage that this worker has sent.
    pub fn waiting_for(&self) -> Vec<Rank> {
        let oldest_of_each = self.stages.iter().filter_map(|(&stage, open)| {
            open.shuffles.iter().filter(|(_, shuffle)| shuffle.sent).find_map(|(&epoch, shuffle)| {
                let is_spent = |link| self.allowances.get(&Channel::new(link, stage)).is_some_and(Allowance::is_spent);
                let blocked = shuffle.parcels.iter().filter(|&(&link, parcel)| parcel.bytes() > 0 && is_spent(link));
                let peers: BTreeSet<Rank> = shuffle.laggards().chain(blocked.map(|(link, _)| link.peer)).collect();
                (!peers.is_empty()).then_some((epoch, stage, peers))
            })
        });
        oldest_of_each.min().map_or_else(Vec::new, |(_, _, peers)| peers.into_iter().collect())
    }

    /// Whether this is one of the sorted `links`, or a shortcut.
    fn is_among(&self, links: &[Link], link: Link) -> bool {
        links.binary_search(&link).is_ok() || self.route.shortcut(self.me, link.peer) == Some(link)
    }

    /// Starts one of this worker's payloads on its way. If it takes the shortcut, a notice takes its place on the route, so
    /// that the barriers there still tell the destination what to wait for.
    fn dispatch(&mut self, epoch: Epoch, stage: Stage, destination: Rank, bytes: Bytes) {
        let mut piece = Piece { origin: self.me, destination, bytes, is_notice: false, charged_to: None };
        // A payload beyond the reserve would wait for credit at every hop.
        let is_large = piece.len() >= SHORTCUT_BYTES_MIN || piece.len() > self.budget.reserve(&self.route, stage, 0);
        if is_large
            && let Some(shortcut) = self.route.shortcut(self.me, destination)
            && self.onward(destination, 0).is_some_and(|link| link.peer != destination)
        {
            let notice = Piece { bytes: Bytes::from_static(&[0]), is_notice: true, ..piece };
            let payload = std::mem::replace(&mut piece, notice);
            self.queued += payload.len();
            self.shuffle(epoch, stage).parcels.entry(shortcut).or_default().push(payload);
            self.stirred.insert(Channel::new(shortcut, stage));
        }
        self.forward(epoch, stage, 0, piece);
    }

    fn shuffle(&mut self, epoch: Epoch, stage: Stage) -> &mut Shuffle {
        let shuffles = &mut self.stages.entry(stage).or_default().shuffles;
        shuffles.entry(epoch).or_insert_with(|| Shuffle::new(&self.inbound, &self.outbound))
    }

    /// Marks a stage's outbound channels, from `hop` on, for `poll_frame` to look at.
    fn stir(&mut self, stage: Stage, hop: u8) {
        self.stirred.extend(self.outbound.iter().filter(|link| link.hop >= hop).map(|&link| Channel::new(link, stage)));
    }

    /// The first link on the way to `destination`, from `hop` on. `None` if this worker is the destination.
    fn onward(&self, destination: Rank, hop: u8) -> Option<Link> {
        let links = (hop..self.route.hops()).map(|hop| Link { hop, peer: self.route.next(self.me, destination, hop) });
        links.into_iter().find(|link| link.peer != self.me)
    }

    fn check(&self, channel: Channel, cargo: &Cargo, bytes: u64) -> Result<(), ExchangeError> {
        let &Cargo { epoch, stage, hop, .. } = cargo;
        let is_shortcut = hop == self.route.hops();
        let is_on_route = |label: &Label| {
            if is_shortcut {
                return (label.origin, label.destination, label.is_notice) == (channel.peer, self.me, false);
            }
            label.origin.max(label.destination).index() < self.route.members()
                && (!label.is_notice || self.route.shortcut(label.origin, label.destination).is_some())
                && (0..=hop).fold(label.origin, |at, hop| self.route.next(at, label.destination, hop)) == self.me
        };
        if stage.0 >= Stage::COUNT {
            return Err(ExchangeError::Malformed);
        }
        if !self.is_among(&self.inbound, channel.link()) || !cargo.labels.iter().all(is_on_route) {
            return Err(ExchangeError::Misrouted);
        }
        let is_expected = self.stages.get(&stage).is_none_or(|open| match open.shuffles.get(&epoch) {
            Some(shuffle) if is_shortcut => !shuffle.taken && !shuffle.came_by_shortcut.contains(&channel.peer),
            Some(shuffle) => shuffle.awaits(channel.link()),
            None => epoch > open.sent && open.shuffles.len() < OPEN_EPOCHS_MAX,
        });
        if !is_expected || self.unfinished.get(&channel).is_some_and(|&unfinished| unfinished != epoch) {
            return Err(ExchangeError::OutOfOrder { epoch, stage });
        }
        let available = self.ledger.available(channel);
        if bytes > available { Err(ExchangeError::CreditExceeded { bytes, available }) } else { Ok(()) }
    }

    fn unload(&mut self, channel: Channel, Cargo { epoch, stage, hop, labels, rest }: Cargo, mut body: Bytes) {
        self.ledger.receive(channel, body.len() as u64, rest);
        match rest {
            Rest::Barrier => {
                self.unfinished.remove(&channel);
                if hop == self.route.hops() {
                    self.shuffle(epoch, stage).came_by_shortcut.insert(channel.peer);
                } else if self.shuffle(epoch, stage).close(channel.link()) {
                    self.stir(stage, hop + 1);
                }
            }
            Rest::Backlog(_) => _ = self.unfinished.insert(channel, epoch),
        }
        let is_due = self.stages.get(&stage).and_then(OpenEpochs::due) == Some(epoch);
        if is_due && rest != Rest::Barrier && hop + 1 >= self.route.hops() {
            self.ledger.exempt_backlog(channel);
        }
        for Label { origin, destination, len, is_notice } in labels {
            let mut piece =
                Piece { origin, destination, bytes: body.split_to(len as usize), is_notice, charged_to: Some(channel) };
            if is_due && destination == self.me {
                piece.charged_to = None;
                self.ledger.release(channel, piece.len());
            }
            self.forward(epoch, stage, hop + 1, piece);
        }
    }

    /// Queues a piece for its next link, or keeps it if it has arrived.
    fn forward(&mut self, epoch: Epoch, stage: Stage, hop: u8, piece: Piece) {
        let Some(link) = self.onward(piece.destination, hop) else {
            return self.shuffle(epoch, stage).keep(piece);
        };
        self.queued += piece.len();
        let shuffle = self.shuffle(epoch, stage);
        let parcel = shuffle.parcels.get_mut(&link).expect("a barrier leaves only after all that it stands for");
        parcel.push(piece);
        if shuffle.pressed || parcel.bytes() >= FRAME_BYTES_MAX {
            self.stirred.insert(Channel::new(link, stage));
        }
    }

    /// Called when an epoch becomes due. Its bytes for this worker, whether here or still to come, no longer count
    /// against the budget.
    fn admit(&mut self, epoch: Epoch, stage: Stage) {
        let shuffle = self.stages.get_mut(&stage).and_then(|open| open.shuffles.get_mut(&epoch));
        shuffle.expect("a due epoch is open").release_arrived(&mut self.ledger);
        for (&channel, &unfinished) in &self.unfinished {
            if (unfinished, channel.stage) == (epoch, stage) && channel.hop + 1 >= self.route.hops() {
                self.ledger.exempt_backlog(channel);
            }
        }
    }

    /// Called when a sender is short of credit. Its relayed bytes occupy that credit, so they are forwarded now,
    /// without waiting for its barrier.
    fn press(&mut self, channel: Channel) {
        let epoch = self.unfinished[&channel];
        if !std::mem::replace(&mut self.shuffle(epoch, channel.stage).pressed, true) {
            self.stir(channel.stage, 1);
        }
    }

    /// The next data for an outbound channel, from the oldest epoch whose barrier the channel has not carried yet.
    fn load(&mut self, channel: Channel) -> Option<(Cargo, Vec<Bytes>)> {
        let (Channel { stage, hop, .. }, link) = (channel, channel.link());
        let shuffles = &mut self.stages.get_mut(&stage)?.shuffles;
        let (&epoch, shuffle) = shuffles.iter_mut().find(|(_, shuffle)| shuffle.parcels.contains_key(&link))?;
        // A shortcut carries only this worker's own payload.
        let complete = hop == self.route.hops() || shuffle.has_all_for(hop);
        let parcel = shuffle.parcels.get_mut(&link)?;
        if !complete && !shuffle.pressed && parcel.bytes() < FRAME_BYTES_MAX {
            return None;
        }
        let fresh = || Allowance::new(self.budget.reserve(&self.route, stage, hop));
        let (pieces, rest) = self.allowances.entry(channel).or_insert_with(fresh).spend(parcel, complete)?;
        if rest == Rest::Barrier {
            shuffle.parcels.remove(&link);
            if shuffle.is_over() {
                shuffles.remove(&epoch);
            }
        }
        for piece in &pieces {
            self.queued -= piece.len();
            if let Some(source) = piece.charged_to {
                self.ledger.release(source, piece.len());
            }
        }
        let labels = pieces.iter().map(Piece::label).collect();
        Some((Cargo { epoch, stage, hop, labels, rest }, pieces.into_iter().map(|piece| piece.bytes).collect()))
    }
}
