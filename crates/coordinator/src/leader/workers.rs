//! The leader's side of its conversation with the workers of one team.

use std::time::Duration;

use freshet_protocol::control::{Identity, Order, Report};
use freshet_protocol::step::Fuel;
use freshet_protocol::team::Replica;
use freshet_protocol::{Epoch, Peer, Rank, Term};
use tokio::time::Instant;

use crate::Config;
use crate::log::{ReplicaLedger, ReplicaRecord, Seal};
use crate::measure::{self, LoadMeter, VnodeCosts};
use crate::seal::unsaved::{allowance, pressure};
use crate::seal::{Activity, Admission, EpochCosts, Headway, Sighting};
use crate::steer::{RunOrders, Steering, assignment};
use crate::trace::Tracer;

/// A twin, or a team that may fall behind, is sent at most this many epochs beyond what it has computed. Checkpoints are taken at
/// the newest epoch sent, so this also bounds what its workers must be able to undo while they catch up.
pub const DISPATCH_AHEAD_MAX: u64 = 64;
/// The same for a team of the default pool, which holds producers back, and so is this far behind only after an outage. It is well
/// below the number of messages that a connection queues before it is closed.
const DEFAULT_DISPATCH_AHEAD_MAX: u64 = 1024;

/// A team that the catalog no longer has stays in the status for this long, for the reads that were under way.
const RETIRE_AFTER: Duration = Duration::from_secs(5);

/// The workers of one replica, and what else the leader knows of it beyond what is in the log.
pub struct Crew {
    pub id: Replica,
    pub admission: Admission,
    /// It is kept up only for a team that may fall behind.
    pub headway: Headway,
    pub steering: Steering,
    pub tracer: Tracer,
    pub epoch_costs: EpochCosts,
    /// As [`Config::step_fuel`].
    step_fuel: Option<Fuel>,
    pub meter: LoadMeter,
    pub vnode_costs: VnodeCosts,
    /// How many views its team had when its load was last measured.
    views: usize,
    /// The entry in flight starts a generation, so the present one gets no more epochs.
    changing_members: bool,
    /// The entry in flight lists a finished rebalance, which the status can't show yet.
    pub settling: bool,
    /// The newest epoch that it has been seen to finish. A recovery replays epochs, and does not take this back.
    pub furthest: Epoch,
    /// The newest epoch that was sealed while the team had no view to compute, not even a replaced one, and no build.
    pub unawaited: Epoch,
    pub late_rows: u64,
    /// How long its last checkpoint took, from the order to the entry.
    pub checkpoint_ms: u32,
    /// When this leader began to look after it, and when it first found it [closing](ReplicaLedger::is_closing).
    pub opened: Instant,
    pub closing_since: Option<Instant>,
    /// A gateway has asked for a loan of its checkpoint.
    pub is_asked_to_lend: bool,
}

impl Crew {
    pub fn new(config: &Config, now: Instant, term: Term, ledger: &ReplicaLedger) -> Crew {
        let mut admission = Admission::new(now, ledger.checkpoint.epoch, ledger.window)
            .with_checkpoint_interval(config.checkpoint_interval);
        let mut headway = Headway::new(now, !ledger.members.workers.is_empty());
        for work in ledger.epochs_after(ledger.checkpoint.epoch) {
            // The backlog keeps its age, or each change of leader would admit a few more seconds of input.
            let sealed = now.checked_sub(ledger.sealed().time.since(work.time)).unwrap_or(now);
            admission.inherit(sealed, &ledger.admitted_work(work.epoch));
            headway.sealed(sealed, &ledger.id.team, &work);
        }
        let mut crew = Crew {
            tracer: Tracer::new(ledger.id.clone(), now),
            id: ledger.id.clone(),
            admission,
            headway,
            epoch_costs: EpochCosts::new(now),
            step_fuel: config.step_fuel,
            meter: LoadMeter::new(now),
            vnode_costs: VnodeCosts::new(now),
            views: 0,
            steering: Steering::new(config, now, term, ledger),
            changing_members: false,
            settling: false,
            furthest: ledger.checkpoint.epoch,
            unawaited: Epoch(0),
            late_rows: ledger.checkpoint.late_rows,
            checkpoint_ms: 0,
            opened: now,
            closing_since: None,
            is_asked_to_lend: false,
        };
        crew.steering.dispatched = crew.dispatchable(ledger);
        crew
    }

    /// Whether it is open only as one of the [former teams](freshet_protocol::status::Status::former_teams).
    pub fn is_retired(&self, now: Instant) -> bool {
        self.closing_since.is_some_and(|since| now - since > RETIRE_AFTER)
    }

    pub fn lacks_memory(&self) -> bool {
        self.admission.short_of_memory.is_some() || self.steering.shortage().is_some()
    }

    /// Whether the sender is welcome.
    pub fn report(&mut self, now: Instant, ledger: &ReplicaLedger, peer: &Peer, report: Report) -> bool {
        let roster = &mut self.steering.roster;
        match report {
            Report::Hello(identity, progress) => {
                let is_welcome = roster.hello(now, peer.clone(), (*identity).clone(), progress);
                if is_welcome {
                    if ledger.members.workers.contains(&identity) {
                        roster.note_reached(now, identity.incarnation);
                    }
                    self.brief(ledger, &identity);
                }
                is_welcome
            }
            Report::Progress(progress) => roster.heard_from(now, peer).map(|known| known.advance(progress)).is_some(),
            Report::Timeline(epoch, spans) => {
                let Some(known) = roster.heard_from(now, peer) else { return false };
                self.tracer.timeline(now, &known.identity.name, epoch, spans);
                true
            }
            Report::Loads(generation, loads) => {
                if generation == ledger.members.generation {
                    self.vnode_costs.note(&loads);
                }
                roster.heard_from(now, peer).is_some()
            }
            Report::Heartbeat(vitals) => roster.heartbeat(now, peer, *vitals),
        }
    }

    /// Notes a record of this team in the entry that is about to be written.
    pub fn proposed(&mut self, record: &ReplicaRecord) {
        self.changing_members |= matches!(record, ReplicaRecord::Members(_));
        self.settling |= matches!(record, ReplicaRecord::Rebalanced(_));
    }

    /// Carries out a record of this team that has become durable.
    pub fn committed(&mut self, now: Instant, ledger: &ReplicaLedger, record: &ReplicaRecord) {
        match record {
            ReplicaRecord::Checkpoint(checkpoint) => {
                let members = ledger.members.workers.iter().filter_map(|worker| self.steering.roster.process(worker));
                let pressures = members.filter_map(|known| {
                    Some(pressure(&known.identity, known.progress.saved.as_ref()?, known.charged_bytes()))
                });
                self.admission.saved(checkpoint.epoch, pressures.fold(0.0, f64::max));
                self.checkpoint_ms = (now - self.steering.last_save).as_millis() as u32;
                self.steering.committed(now, ledger);
            }
            ReplicaRecord::Members(_) => {
                self.changing_members = false;
                let changes = self.steering.catch_up.as_ref().map_or(&[][..], |catch_up| &catch_up.rebalances);
                self.tracer.generation_began(now, changes);
                self.start_generation(now, ledger);
            }
            ReplicaRecord::Rebalanced(_) => self.settling = false,
            ReplicaRecord::Reached(_) | ReplicaRecord::Rewound | ReplicaRecord::Lent | ReplicaRecord::Forked(..) => {}
            ReplicaRecord::Opened(_) | ReplicaRecord::Reopened(..) | ReplicaRecord::Twinned | ReplicaRecord::Closed => {
                unreachable!("the leader makes and drops pools itself")
            }
        }
    }

    /// Tells a worker that has just connected all that it may have missed.
    fn brief(&mut self, ledger: &ReplicaLedger, worker: &Identity) {
        let roster = &mut self.steering.roster;
        roster.order(&worker.name, Order::Enroll(ledger.state.opened));
        let rank = ledger.members.workers.iter().position(|member| member == worker);
        if let Some(rank) = rank {
            let start = assignment(ledger, Rank(rank as u16), roster.failure_timeout);
            roster.order_member(worker, Order::Start(Box::new(start)));
            let done = roster.progress(ledger.members).nth(rank).flatten().and_then(|progress| progress.done);
            let orders = RunOrders::new(ledger, self.step_fuel);
            let missed = ledger.epochs_after(done.unwrap_or_default().max(ledger.checkpoint.epoch));
            for work in missed.take_while(|work| work.epoch <= self.steering.dispatched) {
                roster.order_member(worker, orders.of(&ledger.folded(&work)).swap_remove(rank));
            }
        } else {
            roster.order(&worker.name, Order::Rest);
        }
        self.steering.repeat_orders(&worker.name, rank.is_some(), ledger);
    }

    fn start_generation(&mut self, now: Instant, ledger: &ReplicaLedger) {
        let roster = &mut self.steering.roster;
        for (worker, rank) in ledger.members.workers.iter().zip(0..) {
            let start = assignment(ledger, Rank(rank), roster.failure_timeout);
            roster.order_member(worker, Order::Start(Box::new(start)));
        }
        for name in roster.outsiders(ledger.members) {
            roster.order(&name, Order::Rest);
        }
        self.steering.dispatched = ledger.checkpoint.epoch;
        self.steering.started(now, ledger);
        // How far epochs are sent must follow from this generation's progress, which is all that a new leader knows.
        self.observe(now, ledger);
    }

    /// The newest epoch that the members may be sent.
    fn dispatchable(&self, ledger: &ReplicaLedger) -> Epoch {
        let ahead = if self.id.team.always_holds_back() && !ledger.is_open(&self.id.other_twin()) {
            DEFAULT_DISPATCH_AHEAD_MAX
        } else {
            DISPATCH_AHEAD_MAX
        };
        ledger.nearest_unskipped(ledger.sealed().epoch.min(Epoch(self.admission.computed().0 + ahead)))
    }

    /// Whether further epochs are for the next generation.
    fn is_held(&self, ledger: &ReplicaLedger) -> bool {
        self.changing_members || self.steering.is_handing_over() || ledger.members.workers.is_empty()
    }

    /// Has the members read an epoch's input while its entry is being written, if they will be sent it right after that.
    pub fn announce(&mut self, ledger: &ReplicaLedger, seal: &Seal) {
        let is_next = self.steering.dispatched == ledger.sealed().epoch && !self.is_held(ledger);
        // The ledger does not yet know how these change the team's share.
        let is_ordinary = seal.tables.is_none() && !seal.builds.contains_key(&self.id.team) && !self.id.team.is_fork();
        if !is_next || !is_ordinary || seal.work.inputs.is_empty() {
            return;
        }
        let slices = RunOrders::new(ledger, self.step_fuel).slices_of(&ledger.own_part(&seal.work));
        for (worker, slices) in ledger.members.workers.iter().zip(slices).filter(|(_, slices)| !slices.is_empty()) {
            self.steering.roster.order_member(worker, Order::ReadAhead(seal.work.epoch, slices));
        }
    }

    /// Sends the members the sealed epochs that they have not had, unless those are for the next generation.
    pub fn dispatch(&mut self, ledger: &ReplicaLedger) {
        let upto = self.dispatchable(ledger);
        if self.is_held(ledger) || self.steering.dispatched >= upto {
            return;
        }
        let (orders, steering) = (RunOrders::new(ledger, self.step_fuel), &mut self.steering);
        for work in ledger.epochs_after(steering.dispatched).take_while(|work| work.epoch <= upto) {
            for (worker, order) in ledger.members.workers.iter().zip(orders.of(&ledger.folded(&work))) {
                steering.roster.order_member(worker, order);
            }
        }
        steering.dispatched = upto;
    }

    /// Brings [`Steering::shown`] up to date.
    pub fn note_shown(&mut self, now: Instant, ledger: &ReplicaLedger) {
        let Steering { shown, roster, dispatched, .. } = &mut self.steering;
        shown.observe(now, roster, ledger, self.admission.computed(), *dispatched);
    }

    /// Brings [`Crew::headway`] up to date. `is_hindered` is as in [`Sighting`].
    pub fn note_headway(&mut self, now: Instant, ledger: &ReplicaLedger, is_hindered: bool) {
        for work in ledger.epochs_after(self.headway.newest().max(ledger.checkpoint.epoch)) {
            self.headway.sealed(now, &self.id.team, &work);
        }
        let members = ledger.members.workers.iter().filter_map(|worker| self.steering.roster.process(worker));
        let sighting = Sighting {
            generation: ledger.members.generation,
            computed: self.admission.computed(),
            advances: members.clone().map(|known| known.vitals.advances).sum(),
            stuck: members.map(|known| known.vitals.stuck).max().unwrap_or_default(),
            is_building: ledger.is_building(),
            is_hindered,
        };
        self.headway.observe(now, sighting);
        let standstill = self.headway.standstill().min(self.steering.shown.standstill(now));
        self.steering.stands_still = self.id.team.is_fork() && standstill > freshet_protocol::fork::WAIT_MAX;
    }

    /// Call it before the admission is told of the epochs that are `computed`.
    fn measure_load(&mut self, now: Instant, ledger: &ReplicaLedger, computed: Epoch) {
        // A team that has given many views away, or got many, has another load.
        let views = ledger.rules_of(&self.id.team).map_or(0, |rules| rules.views.iter().count());
        let before = std::mem::replace(&mut self.views, views);
        if 4 * views.abs_diff(before) > views.max(before) {
            self.meter = LoadMeter::new(now);
        }
        let members = ledger.members.workers.iter().filter_map(|worker| self.steering.roster.process(worker));
        let busy = members.map(|it| it.busy_threads * it.speed);
        let sighting = measure::Sighting {
            busy_cores: busy.sum(),
            members: ledger.members.workers.len(),
            computed_rows: self.admission.rows_upto(computed),
            backlog_age: self.admission.backlog_age(now),
            is_full: self.admission.short_of_memory.is_some(),
        };
        // A backfill takes whatever time is left, which says nothing of the load unless the team falls behind.
        let is_telling = !self.steering.is_rebalancing() && (!ledger.is_building() || sighting.is_behind());
        self.meter.observe(now, is_telling.then_some(sighting));
    }

    /// Sums up the members' reports.
    pub fn observe(&mut self, now: Instant, ledger: &ReplicaLedger) {
        let (members, roster) = (ledger.members, &self.steering.roster);
        let (mut done, mut late_rows) = (Vec::new(), members.late_rows);
        for progress in roster.progress(members) {
            done.push(progress.and_then(|progress| progress.done));
            late_rows += progress.map_or(0, |progress| progress.late_rows);
        }
        // Members may be ahead of a leader that is deposed and does not know it yet.
        let computed = done.into_iter().min().flatten().unwrap_or_default();
        let computed = computed.clamp(ledger.checkpoint.epoch, ledger.sealed().epoch);
        self.closing_since = self.closing_since.or(ledger.is_closing().then_some(now));
        self.furthest = self.furthest.max(computed);
        let has_stopped = |(_, view): &(Epoch, _)| members.has_stopped(*view);
        if !ledger.is_awaited() && ledger.state.dropped.iter().all(has_stopped) {
            self.unawaited = ledger.sealed().epoch;
        }
        self.late_rows = self.late_rows.max(late_rows);

        let (mut busiest, mut mean_just_now, mut short_of_memory) = (0.0f32, 0.0, None);
        let mut costliest_view = 0.0f32;
        for known in members.workers.iter().filter_map(|worker| roster.process(worker)) {
            costliest_view = costliest_view.max(known.vitals.costliest_view);
            busiest = busiest.max(known.busy);
            mean_just_now += known.vitals.pace.busy / members.workers.len() as f32;
            if known.is_short_of_memory() {
                let light = &known.vitals.light_tables;
                if short_of_memory.is_none() {
                    short_of_memory = Some(known.identity.name.clone());
                    self.admission.light_tables = light.iter().copied().collect();
                }
                self.admission.light_tables.retain(|table| light.contains(table));
            }
        }
        let stalled = self.steering.catch_up.is_some() || self.steering.is_handing_over();
        let activity = Activity {
            rows: self.admission.rows_upto(computed),
            epochs: computed.0.saturating_sub(self.admission.computed().0),
            latency: self.admission.backlog_age(now),
            mean_busy: mean_just_now,
            busiest: busiest.max(mean_just_now),
        };
        self.epoch_costs.observe(now, (!stalled).then_some(activity));
        self.measure_load(now, ledger, computed);
        self.admission.short_of_memory = short_of_memory;
        self.admission.unsaved_limit.allowance = members.workers.iter().map(allowance).reduce(|a, b| a + b);
        self.admission.observe_costliest_view(now, computed, costliest_view);
        self.admission.observe(now, computed, members.workers.len(), (!stalled).then_some(busiest.max(mean_just_now)));
        if let Some((epoch, age)) = self.tracer.observe(now, computed, members.workers.len()) {
            for worker in &members.workers {
                self.steering.roster.order_member(worker, Order::Trace(epoch, age));
            }
        }
        self.admission.observe_progress(now, self.steering.dispatched);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use freshet_protocol::work::Work;

    use super::*;
    use crate::log::Ledger;

    fn sealed_upto(last: u64) -> Ledger {
        let epochs = (1..=last).map(|epoch| Arc::new(Work { epoch: Epoch(epoch), ..Work::default() })).collect();
        let mut ledger = Ledger { epochs, ..Ledger::default() };
        ledger.recent.push_back(freshet_protocol::gateway::Sealed { epoch: Epoch(last), ..ledger.sealed() });
        ledger
    }

    /// A new leader knows only how far the new generation has come, and must not order an earlier checkpoint than this one.
    #[test]
    fn new_leader_ends_checkpoints() {
        let ledger = sealed_upto(5000);
        let (config, ledger, now) = (Config::new("c".into(), "c".into()), ledger.default_replica(), Instant::now());
        let mut crew = Crew::new(&config, now, Term(1), &ledger);
        crew.admission.observe(now, Epoch(2000), 1, None);
        crew.start_generation(now, &ledger);
        assert_eq!(crew.dispatchable(&ledger), Epoch(DEFAULT_DISPATCH_AHEAD_MAX));
    }

    #[test]
    fn long_outage_wedges_cluster() {
        let ledger = sealed_upto(20_000);
        let (config, ledger, now) = (Config::new("c".into(), "c".into()), ledger.default_replica(), Instant::now());
        let mut crew = Crew::new(&config, now, Term(1), &ledger);
        // A connection is closed when 16,384 messages wait in it.
        assert_eq!(crew.steering.dispatched, Epoch(DEFAULT_DISPATCH_AHEAD_MAX));
        crew.admission.observe(now, Epoch(19_500), 1, None);
        assert_eq!(crew.dispatchable(&ledger), Epoch(20_000));
    }
}
