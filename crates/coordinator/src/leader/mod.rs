//! One term of leadership, as a state machine without I/O.
//!
//! Messages only change what it knows. It acts in two steps: [`Leader::propose`] gives the next entry, and
//! [`Leader::committed`] carries it out once it is durable. One entry is in flight at a time.

mod cut_off;
mod door;
mod fitness;
mod gateways;
mod lease;
mod planning;
mod rest;
mod runners;
mod status;
mod survey;
mod teams;
mod tidying;
mod time;
mod twins;
mod unpinning;
mod workers;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use freshet_protocol::gateway::Verdict;
use freshet_protocol::status::{Timings, Usage};
use freshet_protocol::team::Replica;
use freshet_protocol::{DEFAULT_POOL, Extent, Message, Peer, TeamId, Term, Timestamp};
use tokio::time::Instant;

use crate::Config;
use crate::log::{Entry, Ledger, Merged, Page, PageRef, Record};
use crate::seal::{Asker, Sealer};
use cut_off::{CutOff, Response};
pub use rest::Watch;
pub use time::Reading;
use time::Timekeeper;
use workers::Crew;

pub const TICK: Duration = Duration::from_millis(10);
/// An entry is written at least this often, which is how a standby knows that it is not needed.
const ENTRY_INTERVAL_MAX: Duration = Duration::from_millis(450);
/// A leader that has not got an entry written for this long may have been deposed, and says so.
const DOUBT_AFTER: Duration = Duration::from_millis(1000);
/// After this long without an entry, workers that are leaving may just go. No hand-over can end, and the store has it all.
const DISMISS_AFTER: Duration = Duration::from_secs(15);
/// Workers and gateways hear from the leader at least this often.
const BULLETIN_INTERVAL: Duration = Duration::from_millis(250);
/// A gap between two ticks that is longer than this was the leader's own pause.
const FROZEN: Duration = Duration::from_millis(200);

pub struct Leader {
    config: Config,
    term: Term,
    nonce: u64,
    ledger: Ledger,
    sealer: Sealer,
    pub timekeeper: Timekeeper,
    /// One for each replica that is open in the ledger.
    crews: BTreeMap<Replica, Crew>,
    /// The teams that a worker has called for, and that the next entry is to open.
    unopened: BTreeSet<Replica>,
    planning: planning::Planning,
    fitness: crate::steer::Fitness,
    twin_closures: BTreeMap<TeamId, twins::Closure>,
    pub door: door::Door,
    gateways: BTreeSet<Peer>,
    /// When any of them was last heard from.
    gateway_heard: Instant,
    runners: runners::Runners,
    filter_uses: freshet_protocol::row_filters::FilterUses,
    /// To be sent when the entry in flight is durable.
    promised: Vec<(Asker, Verdict)>,
    withheld: VecDeque<gateways::Withheld>,
    pub lease: lease::Lease,
    rest: rest::Rest,
    tidying: tidying::Tidying,
    /// The verdicts that wait for the end of a predecessor's lease.
    unspoken: Vec<(Asker, Verdict)>,
    /// The transactions that wait for the next epoch, to take their snapshots at it.
    snapshots: Vec<Asker>,
    /// Whether the entry in flight changes the catalog.
    is_altering: bool,
    page: Option<PageRef>,
    /// For the next entry.
    pub merged: Option<Merged>,
    /// For the next entry, as in [`Record::Drain`].
    drains: Vec<u64>,
    /// For the next entry.
    disowned: Vec<freshet_protocol::disowned::Disowned>,
    leading_since: Instant,
    ticked: Instant,
    proposed: Instant,
    /// When the last entry became durable, or was last seen to be the last.
    committed: Instant,
    bulletin: Instant,
    cut_off: CutOff,
    timings: Timings,
    /// What the driver knows of this process and its store.
    pub usage: Usage,
    /// As in [`Record::SlowStore`].
    pub slow_store: Option<Duration>,
    pub problem: Option<String>,
    pub store_trouble: Option<String>,
    pub deletion_trouble: Option<String>,
    /// Why this process can't note where the log ends.
    pub bookmark_trouble: Option<String>,
    /// Whether the store is nearly full while a leap pins it.
    pub are_pins_tight: bool,
    standby_problems: BTreeMap<Peer, String>,
    outbox: Vec<(Peer, Message)>,
    /// Connections for the driver to close.
    pub hang_ups: Vec<Peer>,
}

fn note(longest_ms: &mut u32, took: Duration) {
    *longest_ms = (took.as_millis() as u32).max(*longest_ms);
}

impl Leader {
    /// The ledger's last entry is this term's first.
    pub fn new(config: Config, now: Instant, ledger: Ledger, nonce: u64) -> Leader {
        let crews = ledger.replicas().map(|it| (it.id.clone(), Crew::new(&config, now, ledger.term, &it))).collect();
        Leader {
            term: ledger.term,
            nonce,
            sealer: Sealer::new(&config, now),
            timekeeper: Timekeeper::new(now, ledger.sealed().time),
            crews,
            unopened: BTreeSet::new(),
            cut_off: CutOff::new(now, ledger.yielded),
            ledger,
            config,
            planning: Default::default(),
            fitness: Default::default(),
            twin_closures: BTreeMap::new(),
            door: door::Door::default(),
            gateways: BTreeSet::new(),
            runners: runners::Runners::default(),
            filter_uses: Default::default(),
            gateway_heard: now,
            promised: Vec::new(),
            withheld: VecDeque::new(),
            lease: lease::Lease::new(now),
            rest: rest::Rest::new(now),
            tidying: tidying::Tidying::new(now),
            unspoken: Vec::new(),
            snapshots: Vec::new(),
            is_altering: false,
            page: None,
            merged: None,
            drains: Vec::new(),
            disowned: Vec::new(),
            timings: Timings::default(),
            leading_since: now,
            ticked: now,
            proposed: now,
            committed: now,
            bulletin: now,
            usage: Usage::default(),
            slow_store: None,
            problem: None,
            store_trouble: None,
            deletion_trouble: None,
            bookmark_trouble: None,
            are_pins_tight: false,
            standby_problems: BTreeMap::new(),
            outbox: Vec::new(),
            hang_ups: Vec::new(),
        }
    }

    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// A copy without the producers, which refer to no object and can be most of a ledger.
    pub fn ledger_for_collector(&mut self) -> Ledger {
        let (producers, hashes) = (std::mem::take(&mut self.ledger.producers), std::mem::take(&mut self.ledger.hashes));
        let copy = self.ledger.clone();
        (self.ledger.producers, self.ledger.hashes) = (producers, hashes);
        copy
    }

    pub fn into_ledger(self) -> Ledger {
        self.ledger
    }

    /// Whether the sender is welcome. If not, its connection is to be closed.
    pub fn receive(&mut self, now: Instant, peer: &Peer, message: Message) -> bool {
        match message {
            Message::Report(report) => self.report(now, peer, report),
            Message::Request(request) => {
                self.request(now, peer, request);
                true
            }
            Message::Vigil => {
                self.outbox.push((peer.clone(), Message::Vigil));
                self.rest.standbys.insert(peer.clone());
                true
            }
            Message::StandbyProblem(problem) => {
                self.standby_problems.insert(peer.clone(), problem);
                true
            }
            Message::Reached(incarnation) => {
                self.cut_off.note_reached_by_standby(incarnation);
                true
            }
            // The connection was made only for this answer. On any other, it is our own knock at our own address.
            Message::Knock(incarnation) if matches!(peer, Peer::Dialed(_)) => {
                self.crews.values_mut().for_each(|crew| crew.steering.roster.note_reached(now, incarnation));
                false
            }
            _ => false,
        }
    }

    pub fn closed(&mut self, peer: &Peer) {
        for crew in self.crews.values_mut() {
            crew.steering.roster.closed(peer);
        }
        self.gateways.remove(peer);
        self.rest.consenting.remove(peer);
        self.rest.standbys.remove(peer);
        self.door.forget(peer);
        self.standby_problems.remove(peer);
    }

    pub fn take_messages(&mut self) -> Vec<(Peer, Message)> {
        let orders = self.crews.values_mut().flat_map(|crew| crew.steering.roster.outbox.drain(..));
        self.outbox.extend(orders.map(|(peer, order)| (peer, Message::Order(self.term, order))));
        std::mem::take(&mut self.outbox)
    }

    pub fn wanted_page(&self) -> Option<Extent> {
        self.sealer.builders.wanted_page(&self.ledger)
    }

    pub fn page_read(&mut self, extent: Extent, page: Page) {
        self.sealer.builders.page_read(&self.ledger, extent, page);
    }

    pub fn page_written(&mut self, page: PageRef) {
        self.page = Some(page);
    }

    fn is_sure(&self, now: Instant) -> bool {
        now - self.committed < DOUBT_AFTER
    }

    /// Says whether a bulletin went out, which is when the driver's figures are worth refreshing.
    pub fn tick(&mut self, now: Instant) -> bool {
        let gap = now - std::mem::replace(&mut self.ticked, now);
        if gap > FROZEN {
            for crew in self.crews.values_mut() {
                crew.steering.roster.excuse(now, gap);
            }
            (self.gateway_heard, self.tidying.last_staging) = (now, now);
        }
        for identity in self.crews.values_mut().flat_map(|crew| crew.steering.roster.due_for_knock(now)) {
            // An earlier attempt may have left a connection that leads nowhere.
            let peer = Peer::Dialed(identity.address);
            self.hang_ups.push(peer.clone());
            self.outbox.push((peer, Message::Knock(identity.incarnation)));
        }
        self.plan_pools(now);
        self.observe(now);
        self.acknowledge(now);
        note(&mut self.timings.admission_ms, self.sealer.waited(now));
        let serving = self.crews_of(DEFAULT_POOL).filter(|crew| !self.ledger.replica(&crew.id).is_starting());
        let backlog_age =
            serving.map(|crew| self.foremost(now, crew).admission.backlog_age(now)).max().unwrap_or_default();
        note(&mut self.timings.compute_ms, backlog_age);
        let due = now - self.bulletin >= BULLETIN_INTERVAL;
        if due {
            self.bulletin = now;
            let sure = self.is_sure(now);
            for crew in self.crews.values_mut() {
                crew.steering.roster.forget_departed(now, self.ledger.replica(&crew.id).members);
                crew.steering.roster.tick_all(now, sure);
                crew.steering.roster.remind_to_drain(|incarnation| self.ledger.drained_workers.contains(&incarnation));
                if now - self.committed > DISMISS_AFTER {
                    crew.steering.roster.dismiss(self.ledger.replica(&crew.id).members, true);
                }
            }
            self.order_seats();
            self.review_rest(now);
            self.send_status(now);
            self.ask_to_wait(now);
            self.timings = Timings::default();
        }
        due
    }

    /// Whether to read the log's end. An entry in flight renews the lease anyway, unless it is slow. The reads then also show
    /// sooner whether this leader's way to the store is at fault.
    pub fn wants_log_read(&self, now: Instant) -> bool {
        match self.proposed > self.committed {
            true => now - self.proposed > lease::LEASE && self.lease.is_half_over(now),
            false => self.lease.wants_renewal(now),
        }
    }

    /// Called after any event, while no entry is in flight. Says when to [`Leader::propose`] without waiting for a tick.
    pub fn early_entry_at(&mut self, now: Instant) -> Option<Instant> {
        let granted = self.sealer.grant_locks(now, &self.ledger);
        self.send_verdicts(now, granted);
        let sealed = Some(self.ledger.sealed().epoch);
        let has_finished = |crew: &Crew| {
            let mut members = crew.steering.roster.progress(self.ledger.replica(&crew.id).members).peekable();
            let is_needed = self.ledger.has_views(&crew.id.team) || crew.id.team == Default::default();
            !is_needed || members.peek().is_some() && members.all(|it| it.is_some_and(|it| it.done >= sealed))
        };
        self.sealer.is_all_computed = self
            .crews
            .values()
            .all(|crew| crew.id.team.is_fork() || has_finished(crew) || self.twin_of(crew).is_some_and(has_finished));
        if self.sealer.is_all_computed {
            self.sealer.haste.finished(now);
        }
        self.sealer.early_seal_at(now)
    }

    /// Called after a tick, while no entry is in flight. `clock` is what this machine's clock shows.
    pub fn propose(&mut self, now: Instant, clock: Timestamp) -> Option<Entry> {
        self.timekeeper.hear(now, None, clock);
        let time = self.timekeeper.advance(now, self.ledger.replicas().map(|crew| crew.members.workers.len()).sum());
        match self.respond_to_isolation(now) {
            Response::CarryOn => {}
            Response::Yield(reach) => return Some(self.entry(now, vec![Record::Yielding(reach)])),
            Response::KeepSilent => return None,
        }
        let mut records = Vec::new();
        let page = self.page.take().filter(|page| self.ledger.is_next_page(page));
        records
            .extend(page.filter(|page| !self.sealer.is_too_old(page.extent.object, &self.ledger)).map(Record::Paged));
        let merged = self.merged.take().filter(|merged| {
            self.ledger.replaced_pages(merged).is_some()
                && !self.sealer.is_too_old(merged.page.extent.object, &self.ledger)
        });
        // It goes before a new page, with which expired ones leave the ledger.
        records.splice(0..0, merged.map(Record::Merged));
        let strictest = &self.crews[&self.strictest_crew(now).id].admission;
        let leap = self.timekeeper.unrecorded_leap;
        self.sealer.wrong_times = self.timekeeper.times(now).filter(|times| times.is_ahead);
        let mut seal = time
            .filter(|_| !self.is_resting())
            .and_then(|time| self.sealer.seal(now, (time, leap), &self.ledger, strictest));
        if let Some(seal) = &mut seal {
            let skipping =
                self.ledger.skipping_forks(seal, !self.snapshots.is_empty(), |fork| self.crews[fork.id].furthest);
            self.sealer
                .verdicts
                .extend(self.snapshots.drain(..).map(|asker| (asker, Verdict::Applied(seal.work.epoch))));
            let work = std::sync::Arc::make_mut(&mut seal.work);
            (work.skipped_by, work.may_rest) = (skipping, self.is_undisturbed(now));
            self.timekeeper.unrecorded_leap = Duration::ZERO;
        }
        records.extend(self.steer_crews(now, seal.as_ref()));
        records.extend(self.abandon(now));
        records.extend(self.unpin(now, seal.as_ref()));
        // First, so that a team that this entry opens finds the epoch in the ledger, and is not told of it twice.
        records.splice(0..0, seal.map(Record::Seal));
        let is_awaited = !self.sealer.verdicts.is_empty() || self.door.wants_entry();
        if records.is_empty() && !is_awaited && (self.is_resting() || now - self.proposed < ENTRY_INTERVAL_MAX) {
            return None;
        }
        Some(self.entry(now, records))
    }

    fn entry(&mut self, now: Instant, mut records: Vec<Record>) -> Entry {
        records.extend(self.drains.drain(..).map(Record::Drain));
        records.extend(self.disowned.drain(..).map(Record::Disowned));
        records.extend(self.slow_store.map(Record::SlowStore));
        self.promised = std::mem::take(&mut self.sealer.verdicts);
        self.is_altering = records.iter().any(|it| matches!(it, Record::Seal(seal) if seal.tables.is_some()));
        self.proposed = now;
        self.door.note_proposal();
        Entry {
            term: self.term,
            leader: self.config.name.clone(),
            nonce: self.nonce,
            follows: self.ledger.last_nonce,
            records,
        }
    }

    pub fn committed(&mut self, now: Instant, entry: &Entry) {
        (self.committed, self.rest.unrivalled) = (now, self.proposed);
        self.cut_off.entry_took = now - self.proposed;
        note(&mut self.timings.log_ms, now - self.proposed);
        self.ledger.apply(entry);
        self.challenge(entry);
        self.rest.note_entry(now, entry);
        for record in &entry.records {
            match record {
                Record::Seal(seal) => {
                    let _span = tracing::info_span!("seal", epoch = %seal.work.epoch).entered();
                    tracing::debug!(inputs = seal.work.inputs.len(), "sealed");
                    let rows = seal.work.inputs.iter().map(|input| u64::from(input.slice.rows)).sum();
                    self.sealer.haste.sealed(now, rows);
                    if !seal.work.inputs.is_empty() {
                        self.tidying.last_input = now;
                    }
                    self.sealer.is_all_computed = false;
                    for crew in self.crews.values_mut().filter(|crew| self.ledger.is_open(&crew.id)) {
                        let work = self.ledger.replica(&crew.id).admitted_work(seal.work.epoch);
                        crew.admission.sealed(now, &work);
                        crew.tracer.sealed(now, self.proposed, &work);
                    }
                    if seal.teams.is_some() {
                        self.staff_new_teams(now);
                    }
                    if seal.builds.values().any(|(step, _)| step.last) {
                        // So that whoever finds the new views ready can also learn what they cover.
                        self.send_status(now);
                    }
                    self.announce_epoch(seal);
                    if seal.tables.is_none() {
                        self.withhold(now, seal.work.epoch);
                    }
                }
                Record::Replica(name, record) => self.crew_committed(now, name, record),
                Record::Disowned(more) => self.notify_all(&freshet_protocol::gateway::Notice::Disowned(more.clone())),
                Record::Paged(_)
                | Record::Merged(_)
                | Record::Yielding(_)
                | Record::Interrupted
                | Record::SlowStore(_)
                | Record::Skipped(_)
                | Record::Abandoned(_)
                | Record::Unpinned
                | Record::Drain(_) => {}
            }
        }
        for crew in self.crews.values_mut() {
            crew.dispatch(&self.ledger.replica(&crew.id));
        }
        self.acknowledge(now);
        let promised = std::mem::take(&mut self.promised);
        self.send_verdicts(now, promised);
        self.is_altering = false;
        self.confirm_lease(now, self.proposed);
    }
}

#[cfg(test)]
mod tests {
    use freshet_protocol::control::{Echo, Fault, Identity, Order, Progress, Report, Vitals};
    use freshet_protocol::fork::{Fork, ForkCause};
    use freshet_protocol::gateway::{Batch, CatalogChange, Notice, Request, TableRules, TeamRules, Write};
    use freshet_protocol::status::ClusterState;
    use freshet_protocol::work::{Operation, Slice};
    use freshet_protocol::{Epoch, Kind, Name, ObjectKey, TableId, TeamId, ViewId};

    use super::*;
    use crate::log::Table;

    /// A team is stuck in an epoch that still has a view which has left it since. The view is sent back just then.
    #[test]
    fn a_view_is_not_stopped_as_dropped_by_the_entry_that_brings_it_back() {
        let (mut now, peer, view) = (Instant::now(), Peer::Accepted(1), ViewId(1));
        let (name, address, replica) = ("w1".into(), "host:2".into(), Replica::default());
        let worker = Identity { name, address, replica, incarnation: 7, threads: 1, memory_budget: 1 << 30 };
        let mut ledger = Ledger::default();
        ledger.default_mut().dropped.push((Epoch(1), view));
        let mut leader = Leader::new(Config::new("c".into(), "host:1".into()), now, ledger, 0);
        leader.receive(now, &peer, Message::Report(Report::Hello(worker.into(), Progress::default())));
        leader.receive(now, &Peer::Dialed("host:2".into()), Message::Knock(7));
        for tick in 0..=30 {
            now += Duration::from_millis(100);
            let echo = Some(Echo { stamp: 100 * (tick + 1), age_ms: 0 });
            let vitals =
                Vitals { echo, problem: (tick == 30).then(|| "an input is damaged".into()), ..Vitals::default() };
            leader.receive(now, &peer, Message::Report(Report::Heartbeat(vitals.into())));
            let generation = leader.ledger.default_replica().members.generation;
            let progress = Progress { generation, done: Some(Epoch(0)), ..Progress::default() };
            leader.receive(now, &peer, Message::Report(Report::Progress(progress)));
            if tick == 30 {
                let (name, views) = (TeamId::default(), [view].into_iter().collect());
                let settings = Default::default();
                let teams = vec![TeamRules {
                    name,
                    settings,
                    views,
                    versions: Default::default(),
                    ignored: Default::default(),
                    starting_share: None,
                    may_skip: false,
                    owed_to_sinks: Default::default(),
                    for_events: Default::default(),
                    outlasting: Default::default(),
                    replicates: false,
                    forgetful: Vec::new(),
                }];
                let object = ObjectKey { kind: Kind::Catalog, born: leader.ledger.sealed().epoch, nonce: 0 };
                let (base, extent) = (leader.ledger.sealed().catalog.version, Extent { object, offset: 0, len: 0 });
                let change = CatalogChange {
                    new_expiries: Vec::new(),
                    base,
                    extent,
                    tables: Vec::new(),
                    teams,
                    builds: Default::default(),
                    batch: None,
                };
                leader.sealer.alter((Peer::Accepted(2), 0), change);
            }
            leader.tick(now);
            if let Some(entry) = leader.propose(now, Timestamp(0)) {
                leader.committed(now, &entry);
            }
        }
        let crew = leader.ledger.default_replica();
        assert!(crew.computes(view));
        assert_eq!(crew.members.stopped, []);
    }

    #[test]
    fn a_costly_view_is_forked_off_and_that_is_no_recovery() {
        let (mut now, peer) = (Instant::now(), Peer::Accepted(1));
        let (name, address, replica) = ("w1".into(), "host:2".into(), Replica::default());
        let worker = Identity { name, address, replica, incarnation: 7, threads: 1, memory_budget: 1 << 30 };
        let rules = TeamRules {
            name: TeamId::default(),
            settings: Default::default(),
            views: [ViewId(1)].into_iter().collect(),
            versions: Default::default(),
            ignored: Default::default(),
            starting_share: None,
            may_skip: false,
            owed_to_sinks: Default::default(),
            for_events: Default::default(),
            outlasting: Default::default(),
            replicates: false,
            forgetful: Vec::new(),
        };
        let ledger = Ledger { team_rules: vec![rules], ..Ledger::default() };
        let mut leader = Leader::new(Config::new("c".into(), "host:1".into()), now, ledger, 0);
        leader.receive(now, &peer, Message::Report(Report::Hello(worker.into(), Progress::default())));
        leader.receive(now, &Peer::Dialed("host:2".into()), Message::Knock(7));
        for tick in 0..=40 {
            now += Duration::from_millis(100);
            let vitals = Vitals { echo: Some(Echo { stamp: 100 * (tick + 1), age_ms: 0 }), ..Vitals::default() };
            leader.receive(now, &peer, Message::Report(Report::Heartbeat(vitals.into())));
            let members = &leader.ledger.default_replica().members;
            let fault = (tick > 30 && members.stopped.is_empty())
                .then(|| Fault::Costly(Fork { views: vec![ViewId(1)], cause: ForkCause::Cpu }));
            let progress =
                Progress { generation: members.generation, done: Some(Epoch(0)), fault, ..Progress::default() };
            leader.receive(now, &peer, Message::Report(Report::Progress(progress)));
            leader.tick(now);
            if let Some(entry) = leader.propose(now, Timestamp(0)) {
                leader.committed(now, &entry);
            }
        }
        let status = leader.status(now);
        assert_eq!(status.state, ClusterState::Rebalancing);
        assert!(status.teams[0].view_stops.is_empty() && status.teams[1].fork.is_some());
        assert!(!leader.ledger.adopts_all_forks(&leader.ledger.team_rules), "the next catalog must know of it");
    }

    /// Ten producers, each with one batch of 20,000 rows in flight. After 3 s the worker suddenly gets nowhere.
    #[test]
    fn costly_rows_outrun_results() {
        let (mut now, peer, gateway) = (Instant::now(), Peer::Accepted(1), Peer::Accepted(2));
        let (name, address, replica) = ("w1".into(), "host:2".into(), Replica::default());
        let worker = Identity { name, address, replica, incarnation: 7, threads: 1, memory_budget: 1 << 40 };
        let (mut ledger, table, (altered, resumed)) = (Ledger::default(), TableId(1), Default::default());
        let rules = TableRules {
            id: table,
            retention: None,
            altered,
            watermark_delay: None,
            watermark_idle: None,
            resumed,
            holds_errors: false,
            has_expiry: false,
            history: None,
        };
        ledger.tables.insert(table, Table::new(rules));
        let mut leader = Leader::new(Config::new("c".into(), "host:1".into()), now, ledger, 0);
        leader.receive(now, &peer, Message::Report(Report::Hello(worker.into(), Progress::default())));
        leader.receive(now, &Peer::Dialed("host:2".into()), Message::Knock(7));
        let (mut idle, mut done, mut acknowledged) = (10, Epoch(0), Vec::new());
        for tick in 0..120 {
            now += Duration::from_millis(100);
            let echo = Some(Echo { stamp: 100 * (tick + 1), age_ms: 0 });
            leader.receive(now, &peer, Message::Report(Report::Heartbeat(Vitals { echo, ..Vitals::default() }.into())));
            done = if tick < 30 { leader.ledger.sealed().epoch } else { done };
            let generation = leader.ledger.default_replica().members.generation;
            let progress = Progress { generation, done: Some(done), ..Progress::default() };
            leader.receive(now, &peer, Message::Report(Report::Progress(progress)));
            let object = ObjectKey { kind: Kind::Segment, born: leader.ledger.sealed().epoch, nonce: 0 };
            let slices = vec![Slice::new(Extent { object, offset: 0, len: 0 }, 20_000, 0)];
            let writes =
                vec![Write { table, altered, operation: Operation::Insert, slices, event_times: Default::default() }];
            let offers = vec![(0, Batch { writes, ..Batch::default() }); std::mem::take(&mut idle)];
            leader.receive(now, &gateway, Message::Request(Request::Offer(offers)));
            leader.tick(now);
            if let Some(entry) = leader.propose(now, Timestamp(0)) {
                leader.committed(now, &entry);
            }
            for (_, message) in leader.take_messages() {
                if let Message::Notice(_, Notice::Verdicts(verdicts)) = message {
                    idle += verdicts.len();
                    acknowledged
                        .extend(verdicts.iter().filter(|(_, it)| matches!(it, Verdict::Applied(_))).map(|_| tick));
                }
            }
        }
        let during = |ticks: std::ops::Range<u64>| acknowledged.iter().filter(|tick| ticks.contains(tick)).count();
        assert_eq!(during(25..29), 40, "a flood that the worker keeps up with is not slowed");
        assert!(during(29..70) <= 10 && during(29..120) <= 20, "{acknowledged:?}");
        assert_eq!(
            acknowledged.len() as u64 * 20_000,
            leader.ledger.ingested_rows,
            "every batch is answered in the end"
        );
    }

    #[test]
    fn a_move_is_reported_once_even_if_its_leader_dies_before_it_has_caught_up() {
        let (mut now, peer) = (Instant::now(), Peer::Accepted(1));
        let (name, address, replica) = ("w1".into(), "host:2".into(), Replica::default());
        let worker = Identity { name, address, replica, incarnation: 7, threads: 1, memory_budget: 1 << 30 };
        let config = || Config::new("c".into(), "host:1".into());
        let mut leader = Leader::new(config(), now, Ledger::default(), 0);
        leader.receive(now, &peer, Message::Report(Report::Hello(worker.into(), Progress::default())));
        leader.receive(now, &Peer::Dialed("host:2".into()), Message::Knock(7));
        for (catches_up, ticks) in [(false, 0..20), (true, 20..40)] {
            for tick in ticks {
                now += Duration::from_millis(100);
                let vitals = Vitals { echo: Some(Echo { stamp: 100 * (tick + 1), age_ms: 0 }), ..Vitals::default() };
                leader.receive(now, &peer, Message::Report(Report::Heartbeat(vitals.into())));
                let generation = leader.ledger.default_replica().members.generation;
                let done = catches_up.then(|| leader.ledger.sealed().epoch);
                let progress = Progress { generation, done, ..Progress::default() };
                leader.receive(now, &peer, Message::Report(Report::Progress(progress)));
                leader.tick(now);
                if let Some(entry) = leader.propose(now, Timestamp(0)) {
                    leader.committed(now, &entry);
                }
            }
            assert_eq!(leader.status(now).rebalances.len(), usize::from(catches_up));
            let listed = Leader::new(config(), now, leader.ledger.clone(), 0).status(now).rebalances;
            assert_eq!(Vec::from_iter(listed.iter().map(|it| it.duration_ms > 0)), [catches_up]);
        }
    }

    /// The first order is lost with its connection, and then the leader changes. A new process of that name stays.
    #[test]
    fn drain_is_lost_with_a_connection() {
        let (now, config) = (Instant::now(), || Config::new("c".into(), "host:1".into()));
        let hello = |incarnation| {
            let (name, address, replica) = ("w1".into(), "host:2".into(), Replica::default());
            let worker = Identity { name, address, replica, incarnation, threads: 1, memory_budget: 1 << 30 };
            Message::Report(Report::Hello(worker.into(), Progress::default()))
        };
        let mut leader = Leader::new(config(), now, Ledger::default(), 0);
        leader.receive(now, &Peer::Accepted(1), hello(7));
        leader.receive(now, &Peer::Accepted(2), Message::Request(Request::Drain(1, "w1".into())));
        let entry = leader.propose(now, Timestamp(0)).expect("a verdict waits");
        leader.committed(now, &entry);

        for (incarnation, is_told) in [(7, true), (8, false)] {
            let mut leader = Leader::new(config(), now, leader.ledger.clone(), 0);
            leader.receive(now, &Peer::Accepted(3), hello(incarnation));
            leader.tick(now + BULLETIN_INTERVAL);
            let is_order = |(_, message): &(Peer, Message)| matches!(message, Message::Order(_, Order::Drain));
            assert_eq!(leader.take_messages().iter().any(is_order), is_told);
        }
    }

    #[test]
    fn leave_without_store_never_ends() {
        let (began, peer) = (Instant::now(), Peer::Accepted(1));
        let mut leader = Leader::new(Config::new("c".into(), "host:1".into()), began, Ledger::default(), 0);
        let (name, address, replica) = ("w1".into(), "host:2".into(), Replica::default());
        let worker = Identity { name, address, replica, incarnation: 7, threads: 1, memory_budget: 1 << 30 };
        let leaving = Progress { draining: true, ..Progress::default() };
        leader.receive(began, &peer, Message::Report(Report::Hello(worker.into(), leaving)));
        let dismissed = (1..60).find(|second| {
            let now = began + Duration::from_secs(*second);
            leader.receive(now, &peer, Message::Report(Report::Heartbeat(Vitals::default().into())));
            leader.tick(now);
            leader.take_messages().into_iter().any(|(_, message)| matches!(message, Message::Order(_, Order::Exit)))
        });
        assert_eq!(dismissed, Some(16));
    }

    #[test]
    fn a_worker_that_advertises_the_leaders_address_is_not_reached() {
        let (now, name, address) = (Instant::now(), Name::from("w1"), "host:1".into());
        let mut leader = Leader::new(Config::new("c".into(), "host:1".into()), now, Ledger::default(), 0);
        let replica = Replica::default();
        let worker =
            Identity { name: name.clone(), address, replica, incarnation: 7, threads: 1, memory_budget: 1 << 30 };
        leader.receive(now, &Peer::Accepted(1), Message::Report(Report::Hello(worker.into(), Default::default())));
        for (peer, is_reached) in [(Peer::Accepted(2), false), (Peer::Dialed("host:1".into()), true)] {
            leader.receive(now, &peer, Message::Knock(7));
            assert_eq!(leader.default_crew().steering.roster.get(&name).unwrap().is_reachable(), is_reached);
        }
    }
}
