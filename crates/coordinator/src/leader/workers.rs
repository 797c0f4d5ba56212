//! The leader's side of its conversation with the workers.

use freshet_protocol::control::{Identity, Order, Report};
use freshet_protocol::{Peer, Rank};
use tokio::time::Instant;

use super::Leader;
use crate::steer::{Shares, assignment};

impl Leader {
    pub(super) fn report(&mut self, now: Instant, peer: &Peer, report: Report) -> bool {
        let roster = &mut self.steering.roster;
        match report {
            Report::Hello(identity, progress) => {
                if !roster.hello(now, peer.clone(), identity.clone(), progress) {
                    self.problem = Some(format!("two running workers are named {}; rename one", identity.name));
                    return false;
                }
                self.brief(&identity);
                true
            }
            Report::Progress(progress) => roster.heard_from(now, peer).map(|known| known.advance(progress)).is_some(),
            Report::Heartbeat(vitals) => roster.heartbeat(now, peer, vitals),
        }
    }

    /// Tells a worker that has just connected all that it may have missed.
    fn brief(&mut self, worker: &Identity) {
        let (ledger, roster) = (&self.ledger, &mut self.steering.roster);
        let rank = ledger.members.workers.iter().position(|member| member == worker);
        if let Some(rank) = rank {
            let start = assignment(&ledger.members, &ledger.checkpoint, Rank(rank as u16));
            roster.order_member(worker, Order::Start(Box::new(start)));
            let done = roster.progress(&ledger.members).nth(rank).flatten().and_then(|progress| progress.done);
            let shares = Shares::new(&ledger.members);
            let missed = ledger.epochs_after(done.unwrap_or_default().max(ledger.checkpoint.epoch));
            for work in missed.take_while(|work| work.epoch <= self.steering.dispatched) {
                roster.order_member(worker, Order::Run(shares.split(work).swap_remove(rank)));
            }
        } else {
            roster.order(&worker.name, Order::Rest);
        }
        self.steering.repeat_orders(&worker.name, rank.is_some(), ledger);
    }

    pub(super) fn start_generation(&mut self, now: Instant) {
        let (ledger, roster) = (&self.ledger, &mut self.steering.roster);
        for (worker, rank) in ledger.members.workers.iter().zip(0..) {
            let start = assignment(&ledger.members, &ledger.checkpoint, Rank(rank));
            roster.order_member(worker, Order::Start(Box::new(start)));
        }
        for name in roster.outsiders(&ledger.members) {
            roster.order(&name, Order::Rest);
        }
        self.steering.dispatched = ledger.checkpoint.epoch;
        self.steering.started(now, ledger);
    }

    /// Sends the members the sealed epochs that they have not had, unless those are for the next generation.
    pub(super) fn dispatch(&mut self) {
        let (ledger, steering) = (&self.ledger, &mut self.steering);
        let held = self.changing_members || steering.is_handing_over() || ledger.members.workers.is_empty();
        if held || steering.dispatched == ledger.sealed().epoch {
            return;
        }
        let shares = Shares::new(&ledger.members);
        for work in ledger.epochs_after(steering.dispatched) {
            for (worker, share) in ledger.members.workers.iter().zip(shares.split(work)) {
                steering.roster.order_member(worker, Order::Run(share));
            }
        }
        steering.dispatched = ledger.sealed().epoch;
    }

    /// Sums up the members' reports.
    pub(super) fn observe(&mut self, now: Instant) {
        let (members, roster) = (&self.ledger.members, &self.steering.roster);
        let (mut done, mut late_rows) = (Vec::new(), members.late_rows);
        for progress in roster.progress(members) {
            done.push(progress.and_then(|progress| progress.done));
            late_rows += progress.map_or(0, |progress| progress.late_rows);
        }
        // Members may be ahead of a leader that is deposed and does not know it yet.
        let computed = done.into_iter().min().flatten().unwrap_or_default();
        let computed = computed.clamp(self.ledger.checkpoint.epoch, self.ledger.sealed().epoch);
        self.late_rows = self.late_rows.max(late_rows);

        let (mut busiest, mut mean_just_now, mut short_of_memory) = (0.0f32, 0.0, None);
        for known in members.workers.iter().filter_map(|worker| roster.process(worker)) {
            busiest = busiest.max(known.busy);
            mean_just_now += known.vitals.pace.busy / members.workers.len() as f32;
            short_of_memory = short_of_memory.or(known.is_short_of_memory().then(|| known.identity.name.clone()));
        }
        let stalled = self.steering.catch_up.is_some() || self.steering.is_handing_over();
        self.admission.short_of_memory = short_of_memory;
        self.admission.observe(now, computed, members.workers.len(), (!stalled).then_some(busiest.max(mean_just_now)));
        self.sealer.builder.observe(now, computed);
    }
}
