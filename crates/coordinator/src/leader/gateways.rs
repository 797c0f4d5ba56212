//! The leader's side of its conversation with the gateways.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_protocol::control::Order;
use freshet_protocol::gateway::{Notice, Request, Verdict};
use freshet_protocol::team::{Replica, Twin};
use freshet_protocol::{Epoch, Message, Peer};
use tokio::time::Instant;

use super::Leader;
use super::workers::Crew;
use crate::log::Seal;
use crate::seal::Asker;

/// A gateway must get its verdict well before it gives up, or a batch's outcome would be unknown to its producer.
const WITHHELD_MAX: Duration = Duration::from_secs(6);

/// A staged part of a batch lasts for a number of epochs, so none comes early for this long after one was stored.
const STAGING_PAUSE: Duration = Duration::from_secs(10);

/// The acknowledgements of a durable epoch that have not been sent yet.
pub struct Withheld {
    epoch: Epoch,
    since: Instant,
    verdicts: Vec<(Asker, Verdict)>,
}

impl Leader {
    pub(super) fn request(&mut self, now: Instant, peer: &Peer, request: Request) {
        self.gateway_heard = now;
        let sealed = self.ledger.sealed().epoch;
        match request {
            Request::Hello(name, clock, kept) => {
                self.timekeeper.hear_gateway(now, &name, clock, kept);
                self.sealer.locks.hear_from(now, peer);
                if self.gateways.insert(peer.clone()) {
                    tracing::info!(%name, "a gateway has connected");
                    self.welcome(now, peer);
                }
            }
            Request::Offer(batches) => {
                batches.into_iter().for_each(|(ticket, batch)| self.sealer.offer(now, (peer.clone(), ticket), batch));
            }
            Request::Alter(ticket, change) => self.sealer.alter((peer.clone(), ticket), *change),
            // A gateway that has lost the verdict on a change of the catalog learns its outcome in this way.
            Request::Sync(ticket) if self.is_altering || self.sealer.has_changes() => {
                let verdict = Verdict::Applied(self.sealer.last_statement(&self.ledger));
                self.sealer.verdicts.push(((peer.clone(), ticket), verdict));
            }
            Request::Sync(ticket) => {
                self.lease.ask(now, (peer.clone(), ticket));
                self.answer_from_lease(now);
            }
            Request::Unskipped(ticket) => {
                self.snapshots.push((peer.clone(), ticket));
                self.rest.disturb(now);
            }
            Request::Staging => {
                self.sealer.haste.suspend(now + STAGING_PAUSE);
                self.tidying.last_staging = now;
            }
            Request::ConsentToRest(true) => _ = self.rest.consenting.insert(peer.clone()),
            Request::ConsentToRest(false) => {
                self.rest.consenting.remove(peer);
                self.rest.disturb(now);
            }
            Request::Lock(ticket, lock) => self.sealer.locks.ask(now, (peer.clone(), ticket), lock),
            Request::Unlock(id) => self.sealer.locks.release(id),
            Request::LastWrite(ticket, tables, writer) => {
                let last = self.sealer.last_write_of_others(&tables, writer, &self.ledger);
                self.sealer.verdicts.push(((peer.clone(), ticket), Verdict::Applied(last)));
            }
            Request::LastRivalWrite(ticket, table, hashes) => {
                let last = self.sealer.last_rival_write(table, &hashes, &self.ledger);
                self.sealer.verdicts.push(((peer.clone(), ticket), Verdict::Applied(last)));
            }
            // The ledger is durable, so even a deposed leader's answer is right for the epochs that it covers.
            Request::Retained(ticket, table) => {
                self.notify([peer], &Notice::Retained(ticket, self.ledger.retained(table).map(Arc::new)));
            }
            Request::Problems(name, problems) => self.notify_all(&Notice::Problems(name, problems)),
            Request::CaughtUp(mut tables) => {
                tables.retain(|(_, told)| told.epoch <= sealed);
                self.sealer.caught_up.hear(&tables);
                self.notify_all(&Notice::CaughtUp(tables));
            }
            Request::FilterUses(uses) => {
                self.filter_uses.add(&uses, self.ledger.sealed().time);
                self.notify_all(&Notice::FilterUses(uses));
            }
            Request::Disown(ticket, disowned) => {
                self.disowned.push(disowned);
                self.sealer.verdicts.push(((peer.clone(), ticket), Verdict::Applied(sealed)));
            }
            Request::Disagreement(failure) => {
                for crew in self.crews.values_mut().filter(|crew| crew.id.twin == Twin::A) {
                    crew.steering.demand_stop(failure.clone());
                }
            }
            Request::Lend(team) => {
                let lender = self.ledger.replicas_of(&team).max_by_key(|replica| replica.checkpoint.epoch);
                let lender = lender.map_or(Replica::of(&team), |replica| replica.id.clone());
                self.crews.entry(lender).and_modify(|crew| crew.is_asked_to_lend = true);
            }
            Request::Running(runner) => self.runners.hear(now, runner, peer),
            Request::IsGone(ticket, runner) => {
                let is_gone = self.runners.is_gone(now, runner, &self.gateways);
                let verdict = if is_gone { Verdict::Applied(sealed) } else { Verdict::Conflict };
                self.notify([peer], &Notice::Verdicts(vec![(ticket, verdict)]));
            }
            Request::Drain(ticket, name) => {
                let mut running = false;
                for roster in self.crews.values_mut().map(|crew| &mut crew.steering.roster) {
                    let connected = roster.get(&name).filter(|known| known.peer.is_some());
                    running |= connected.is_some();
                    self.drains.extend(connected.map(|known| known.identity.incarnation));
                    roster.order(&name, Order::Drain);
                }
                let verdict = if running { Verdict::Applied(sealed) } else { Verdict::Unknown };
                self.sealer.verdicts.push(((peer.clone(), ticket), verdict));
            }
        }
    }

    fn notify<'a>(&mut self, gateways: impl IntoIterator<Item = &'a Peer>, notice: &Notice) {
        let message = |peer: &Peer| (peer.clone(), Message::Notice(self.term, notice.clone()));
        self.outbox.extend(gateways.into_iter().map(message));
    }

    pub(super) fn notify_all(&mut self, notice: &Notice) {
        self.notify(&self.gateways.iter().cloned().collect::<Vec<_>>(), notice);
    }

    fn welcome(&mut self, now: Instant, peer: &Peer) {
        self.notify([peer], &Notice::Numbering(self.ledger.numbering.clone()));
        self.notify([peer], &Notice::CaughtUp(self.sealer.caught_up.list(&self.ledger)));
        self.notify([peer], &Notice::Disowned(self.ledger.disowned.clone()));
        self.filter_uses.lists().into_iter().for_each(|uses| self.notify([peer], &Notice::FilterUses(uses)));
        if let Some(time) = self.timekeeper.times(now) {
            self.notify([peer], &Notice::Time(time));
        }
        self.notify([peer], &Notice::LateBatches(self.ledger.late_batches.iter().cloned().collect()));
        self.notify([peer], &Notice::Sealed(self.ledger.known_epochs()));
        for crew in self.crews.keys().cloned().collect::<Vec<_>>() {
            self.announce_members(&crew, std::slice::from_ref(peer));
        }
        self.notify([peer], &Notice::Status(Arc::new(self.status(now))));
    }

    pub(super) fn announce_epoch(&mut self, Seal { work, late, late_batches, .. }: &Seal) {
        if !late.is_empty() {
            let missed = work.watermarks.iter().filter(|(table, _)| late.iter().any(|(late, _)| late == table));
            self.notify_all(&Notice::Late(work.epoch, missed.copied().collect()));
            self.notify_all(&Notice::LateBatches(late_batches.clone()));
        }
        self.notify_all(&Notice::Sealed(vec![self.ledger.sealed()]));
    }

    /// Whether any of the team's members has called this leader. Until then they may be the workers of another cluster, of
    /// whose store ours is a copy, and gateways must not read from them.
    pub(super) fn has_met_member(&self, replica: &Replica) -> bool {
        let Some(Crew { steering, .. }) = self.crews.get(replica) else { return false };
        self.ledger.replica(replica).members.workers.iter().any(|worker| steering.roster.process(worker).is_some())
    }

    pub(super) fn announce_members(&mut self, replica: &Replica, gateways: &[Peer]) {
        if !self.has_met_member(replica) {
            return;
        }
        let members = Arc::clone(self.ledger.replica(replica).members);
        let (names, addresses) = members.workers.iter().map(|it| (it.name.clone(), it.address.clone())).unzip();
        self.notify(gateways, &Notice::Members { replica: replica.clone(), generation: members.generation, addresses });
        self.notify(
            gateways,
            &Notice::Placement {
                replica: replica.clone(),
                generation: members.generation,
                epoch: members.start.next(),
                names,
                owners: members.owners.clone(),
            },
        );
    }

    pub(super) fn send_status(&mut self, now: Instant) {
        if !self.gateways.is_empty() {
            self.timekeeper.times(now).into_iter().for_each(|time| self.notify_all(&Notice::Time(time)));
            self.notify_all(&Notice::Status(Arc::new(self.status(now))));
        }
    }

    /// Takes the acknowledgements of an epoch that has just become durable out of the promised verdicts.
    pub(super) fn withhold(&mut self, now: Instant, epoch: Epoch) {
        let verdicts = self.promised.extract_if(.., |(_, verdict)| *verdict == Verdict::Applied(epoch)).collect();
        self.withheld.push_back(Withheld { epoch, since: now, verdicts });
    }

    /// Acknowledges each epoch that has no flood before it.
    ///
    /// What a row costs is known only once it has been computed, and the workers may get slower at any time. If producers
    /// were answered at once, they would fill the whole backlog that was sized by the past. This way, those who wait for
    /// their answers keep only as many epochs in flight as keep the workers busy, which is mostly two.
    pub(super) fn acknowledge(&mut self, now: Instant) {
        // The backlog of a team that is catching up after a failure says nothing of its pace.
        let is_recovering =
            |crew: &Crew| crew.steering.catch_up.as_ref().is_some_and(|it| it.after_failure && !it.is_for_fork);
        let holds_up = |crew: &Crew, epoch| !is_recovering(crew) && crew.admission.has_flood_before(epoch);
        while let Some(Withheld { epoch, since, .. }) = self.withheld.front()
            && (now - *since >= WITHHELD_MAX || !self.pacing_crews(now).any(|crew| holds_up(crew, *epoch)))
        {
            let due = self.withheld.pop_front().expect("it was just looked at");
            self.send_verdicts(now, due.verdicts);
        }
        self.send_verdicts(now, Vec::new());
    }

    /// The log ended with this leader's entry at `as_of`.
    pub fn confirm_lease(&mut self, now: Instant, as_of: Instant) {
        self.lease.confirm(as_of);
        self.answer_from_lease(now);
    }

    fn answer_from_lease(&mut self, now: Instant) {
        let verdict = Verdict::Applied(self.sealer.last_statement(&self.ledger));
        let verdicts = self.lease.take_covered().into_iter().map(|asker| (asker, verdict)).collect();
        self.send_verdicts(now, verdicts);
    }

    pub(super) fn send_verdicts(&mut self, now: Instant, verdicts: Vec<(Asker, Verdict)>) {
        self.unspoken.extend(verdicts);
        if self.lease.demands_silence(now) {
            return;
        }
        let mut by_gateway: BTreeMap<Peer, Vec<_>> = BTreeMap::new();
        for ((peer, ticket), verdict) in self.unspoken.drain(..) {
            by_gateway.entry(peer).or_default().push((ticket, verdict));
        }
        by_gateway.into_iter().for_each(|(peer, verdicts)| self.notify([&peer], &Notice::Verdicts(verdicts)));
    }
}
