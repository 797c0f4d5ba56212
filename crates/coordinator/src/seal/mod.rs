//! Decides what goes into each epoch.
//!
//! It is asked only while no entry is being written, so the ledger that it sees is the one that its epoch follows.

mod admission;
mod build;
mod caught_up;
mod conflicts;
mod epoch_costs;
mod fairness;
mod haste;
mod headway;
mod names;
mod new_expiry;
mod offered;
pub mod pacing;
mod rations;
mod refusals;
mod replays;
mod rounds;
mod row_cost;
mod wrong_time;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use freshet_protocol::gateway::{
    Batch, BuildChange, CatalogChange, Keys, LateBatch, Sequence, TableRules, Ticket, Times, Verdict, Write, WriterId,
};
use freshet_protocol::replay::Likeness;
use freshet_protocol::work::{Input, Work};
use freshet_protocol::{CatalogRef, Epoch, Leap, ObjectKey, Peer, TableId, TeamId, Timestamp};
use tokio::time::Instant;

pub use admission::{Admission, Restraint};
#[cfg(test)]
pub use build::Builder;
use build::Builders;
pub use build::shows_events_of;
use caught_up::CaughtUpTables;
use conflicts::{Locks, Writes};
pub use epoch_costs::{Activity, EpochCosts};
use fairness::{Turn, Turns};
use haste::Haste;
pub use headway::{EPOCH_LAG_MAX, Headway, Sighting};
use names::Names;
pub use offered::Demand;
use offered::Offered;
pub use rations::Laggard;
use rations::Rations;
use refusals::Refusals;
use replays::Replays;

use crate::Config;
use crate::log::{Ledger, Seal};

/// Without input, epochs still advance this often.
const IDLE_INTERVAL: Duration = Duration::from_millis(400);
/// While the workers are behind, input gathers into fewer, larger epochs, but for no longer than this.
const GATHER_MAX: Duration = Duration::from_millis(800);
/// More open epochs than this mean that the workers are behind.
const OPEN_EPOCHS_BUSY: u64 = 3;
/// With this many open in the default team, no empty epoch is added, or a long outage would leave a long replay of nothing.
const OPEN_EPOCHS_MAX: u64 = 32;
/// Once a batch has waited this long, half of the room goes by age.
const LONG_WAIT: Duration = Duration::from_secs(1);
/// A batch that has waited this long for room is refused. Gateways' buffers bound how many wait.
const OFFER_WAIT_MAX: Duration = Duration::from_secs(6);
/// While the workers are swamped, a numbered batch is refused sooner. Its producer sends it again anyway, and would else
/// give up waiting before it ever heard of the overload.
const SWAMPED_WAIT_MAX: Duration = Duration::from_secs(2);

/// A producer with several batches in flight may have one overtake another. It waits this long for its turn.
const EARLY_WAIT_MAX: Duration = Duration::from_millis(500);

/// Whom a verdict goes to.
pub type Asker = (Peer, Ticket);

struct Offer {
    asker: Asker,
    batch: Batch,
    since: Instant,
    turn: Turn,
}

pub struct Sealer {
    /// By turn.
    offers: VecDeque<Offer>,
    turns: Turns,
    offered: Offered,
    /// When the one among them that has waited longest came.
    oldest: Option<Instant>,
    /// Offers that skip ahead of their producer's next batch.
    early: Vec<Offer>,
    /// Each with the time since which it has waited for room for its batch, or [for checkpoints](new_expiry).
    changes: VecDeque<(Asker, CatalogChange, Option<Instant>)>,
    writes: Writes,
    names: Names,
    refusals: Refusals,
    pub locks: Locks,
    /// The first teams that have relayed beyond their checkpoints, each with whether a split has been refused for that.
    pub relaying: BTreeMap<TeamId, bool>,
    pub caught_up: CaughtUpTables,
    last: Instant,
    epoch_interval: Duration,
    orphan_epochs: u64,
    seals_early: bool,
    pub haste: Haste,
    pub rations: Rations,
    /// The fork for which a batch last had to wait, and when.
    last_awaited: Option<(TeamId, Instant)>,
    rounds: rounds::Rounds,
    /// Every worker has finished the newest epoch.
    pub is_all_computed: bool,
    pub builders: Builders,
    /// The newest epoch that any team with a replicated view has computed. Epochs keep the pace of that team, or one
    /// frozen worker would make the results of all teams stale.
    pub replica_computed: Epoch,
    /// The newest epoch that the default team has computed. Its time must go on while another team holds producers back.
    pub default_computed: Epoch,
    /// No epochs are being sealed, so the results of every team stand still.
    pub is_paused: bool,
    /// The two times, while the cluster's is ahead of the clocks.
    pub wrong_times: Option<Times>,
    /// Decided, and to be sent once the next entry is durable.
    pub verdicts: Vec<(Asker, Verdict)>,
}

/// The batches of an epoch in the making.
#[derive(Default)]
struct Intake {
    inputs: Vec<Input>,
    rows: u64,
    bytes: u64,
    sequences: BTreeMap<Arc<str>, Sequence>,
    replays: Replays,
    newest: BTreeMap<TableId, Timestamp>,
    ahead: std::collections::BTreeSet<TableId>,
    late: BTreeMap<TableId, u64>,
    late_batches: Vec<LateBatch>,
}

/// How many more rows of each table an epoch takes.
struct TableRooms<'a> {
    admission: &'a Admission,
    rooms: BTreeMap<TableId, u64>,
}

impl TableRooms<'_> {
    fn new(admission: &Admission) -> TableRooms<'_> {
        TableRooms { admission, rooms: BTreeMap::new() }
    }

    fn of(&mut self, table: TableId) -> &mut u64 {
        self.rooms.entry(table).or_insert_with(|| self.admission.table_room(table))
    }

    fn admit(&mut self, batch: &Batch) -> bool {
        batch.writes.iter().all(|write| *self.of(write.table) > 0)
    }

    /// Lets no more rows into the batch's tables, so that a moment comes when all of them have room.
    fn reserve(&mut self, batch: &Batch) {
        self.rooms.extend(batch.writes.iter().map(|write| (write.table, 0)));
    }

    fn fill(&mut self, batch: &Batch) {
        for write in &batch.writes {
            let room = self.of(write.table);
            *room = room.saturating_sub(write.slices.iter().map(|slice| u64::from(slice.rows)).sum());
        }
    }
}

impl Sealer {
    pub fn new(config: &Config, now: Instant) -> Sealer {
        Sealer {
            offers: VecDeque::new(),
            turns: Turns::default(),
            offered: Offered::default(),
            oldest: None,
            early: Vec::new(),
            changes: VecDeque::new(),
            writes: Writes::default(),
            names: Names::default(),
            refusals: Refusals::default(),
            caught_up: CaughtUpTables::default(),
            relaying: BTreeMap::new(),
            locks: Locks::default(),
            last: now,
            epoch_interval: config.epoch_interval,
            orphan_epochs: config.orphan_epochs,
            seals_early: config.seals_early,
            haste: Haste::new(config.epoch_interval, now),
            rations: Rations::default(),
            last_awaited: None,
            rounds: Default::default(),
            is_all_computed: false,
            builders: Builders::default(),
            replica_computed: Epoch(0),
            default_computed: Epoch(0),
            is_paused: false,
            wrong_times: None,
            verdicts: Vec::new(),
        }
    }

    pub fn offer(&mut self, now: Instant, asker: Asker, batch: Batch) {
        self.offered.note(&batch);
        let turn = self.turns.take(&asker.0, &batch);
        let place = self.offers.iter().rposition(|offer| offer.turn <= turn).map_or(0, |before| before + 1);
        self.offers.insert(place, Offer { asker, batch, since: now, turn });
        self.oldest.get_or_insert(now);
        self.rounds.last_offer = Some(now);
    }

    pub fn alter(&mut self, asker: Asker, change: CatalogChange) {
        self.changes.push_back((asker, change, None));
    }

    /// An epoch after which nobody but this writer has written these keys of these tables.
    pub fn last_write_of_others(&mut self, tables: &[(TableId, Keys)], writer: WriterId, ledger: &Ledger) -> Epoch {
        self.writes.begin_after(ledger);
        tables.iter().map(|(table, keys)| self.writes.last(*table, keys, Some(writer))).max().unwrap_or_default()
    }

    /// As [`freshet_protocol::gateway::Request::LastRivalWrite`].
    pub fn last_rival_write(&mut self, table: TableId, hashes: &[u32], ledger: &Ledger) -> Epoch {
        self.writes.begin_after(ledger);
        self.writes.last_rival(table, hashes)
    }

    /// How long the oldest batch has waited.
    pub fn waited(&self, now: Instant) -> Duration {
        self.oldest.map_or(Duration::ZERO, |since| now - since)
    }

    /// What producers ask of each table that has had a batch under this leader.
    pub fn demands(&self, now: Instant) -> BTreeMap<TableId, Demand> {
        self.offered.demands(now, self.offers.iter().map(|offer| (&offer.batch, offer.since)))
    }

    /// A fork for which a batch has lately had to wait.
    pub fn limiting_fork(&self, now: Instant) -> Option<&TeamId> {
        self.last_awaited.as_ref().filter(|(_, at)| now - *at < SWAMPED_WAIT_MAX).map(|(fork, _)| fork)
    }

    /// A fork for which some batch is waiting.
    fn awaited_fork(&self) -> Option<&TeamId> {
        let mut offers = self.offers.iter().take_while(|_| !self.rations.is_empty());
        offers.find_map(|offer| self.rations.holder_of(&offer.batch))
    }

    /// The newest sealed epoch that may have a statement's write.
    pub fn last_statement(&mut self, ledger: &Ledger) -> Epoch {
        self.writes.begin_after(ledger);
        self.writes.last_statement.min(ledger.sealed().epoch)
    }

    /// Whether nothing waits for an epoch.
    pub fn is_idle(&self) -> bool {
        self.offers.is_empty() && self.early.is_empty() && self.changes.is_empty()
    }

    pub fn has_changes(&self) -> bool {
        !self.changes.is_empty()
    }

    /// When an epoch can be sealed without waiting for the interval, unless something else happens first.
    pub fn early_seal_at(&self, now: Instant) -> Option<Instant> {
        if self.changes.iter().any(|(_, _, waiting)| waiting.is_none()) {
            return Some(now);
        }
        let would_enter = |Offer { batch, .. }: &Offer| {
            let holds_lock = batch.read.is_some_and(|read| read.lock.is_some());
            !batch.writes.is_empty() && (holds_lock || !self.locks.block(batch)) && self.rations.admit(batch)
        };
        let is_wanted = self.seals_early && self.is_all_computed && self.offers.iter().any(would_enter);
        is_wanted.then(|| self.haste.credit_from())
    }

    /// Grants the locks that are free. No outcome depends on a lock, so these verdicts need not wait for an entry.
    pub fn grant_locks(&mut self, now: Instant, ledger: &Ledger) -> Vec<(Asker, Verdict)> {
        self.locks.grant(now, ledger.sealed().epoch, |lock, asked| {
            self.offers.iter().any(|offer| offer.since < asked && conflicts::covers(lock, &offer.batch))
        })
    }

    fn offered_rows(&self) -> u64 {
        self.offers.iter().flat_map(|offer| offer.batch.slices()).map(|slice| u64::from(slice.rows)).sum()
    }

    /// Whether the collector may already have taken it for an orphan, or it may have been written to another store.
    pub fn is_too_old(&self, object: ObjectKey, ledger: &Ledger) -> bool {
        let (born, sealed) = (object.born.0, ledger.sealed().epoch.0);
        let written = if born > sealed { born.saturating_sub(ObjectKey::STAGED_EPOCHS) } else { born };
        object.born < ledger.orphaned_before(self.orphan_epochs)
            || object.begun() < ledger.abandoned_before
            || written < ledger.trusted_since.0
    }

    /// The next epoch, if it is time for one. `admission` is that of the team that holds producers back the most.
    /// `leap` is how much of the way from the last epoch's time to `time` was a jump.
    pub fn seal(
        &mut self,
        now: Instant,
        (time, leap): (Timestamp, Duration),
        ledger: &Ledger,
        admission: &Admission,
    ) -> Option<Seal> {
        let is_swamped = admission.is_swamped(now) || self.awaited_fork().is_some();
        let numbered_wait_max = if is_swamped { SWAMPED_WAIT_MAX } else { OFFER_WAIT_MAX };
        if self.waited(now) > numbered_wait_max || self.awaited_fork().is_some() {
            self.refuse_overdue(now, numbered_wait_max);
        }
        let before = ledger.sealed();
        self.writes.begin_after(ledger);
        let (epoch, open) = (before.epoch.next(), before.epoch.0 - admission.computed().max(self.replica_computed).0);
        let time = time.max(before.time + Duration::from_micros(1));
        let mut change = self.next_change(now, time, ledger, admission);
        let room = admission.room(now);
        let has_memory = admission.short_of_memory.is_none();
        let resuming = if room > 0 && has_memory { ledger.tables_to_feed() } else { Vec::new() };
        let mut table_rooms = TableRooms::new(admission);
        let may_enter = |offer: &Offer| {
            admission.has_memory_for(&offer.batch)
                && table_rooms.admit(&offer.batch)
                && self.rations.admit(&offer.batch)
                && !self.awaits_new_expiry(&offer.batch)
        };
        let has_input = !resuming.is_empty() || self.offers.iter().any(may_enter);
        let wanted = room > 0 && has_input || !ledger.builds.is_empty() && open == 0;
        let is_full = room > 0 && has_input && has_memory && self.offered_rows() >= room;
        self.is_paused = !wanted && open.min(before.epoch.0 - self.default_computed.0) >= OPEN_EPOCHS_MAX;
        let interval = match (wanted, open) {
            _ if self.is_paused => Duration::MAX,
            _ if is_full => self.epoch_interval,
            (true, ..OPEN_EPOCHS_BUSY) => {
                self.rounds.useful_interval(self.last, self.epoch_interval, admission.interval)
            }
            (false, ..OPEN_EPOCHS_BUSY) => IDLE_INTERVAL.max(self.epoch_interval),
            _ => GATHER_MAX.max(self.epoch_interval),
        };
        let is_early = wanted && self.early_seal_at(now).is_some_and(|at| at <= now);
        let may_end_round = self.seals_early && wanted && !is_full && open < OPEN_EPOCHS_BUSY;
        let ends_round = may_end_round && self.rounds.is_complete(self.last, interval, self.offered_rows());
        if change.is_none() && !is_early && !ends_round && now - self.last < interval {
            return None;
        }
        self.rounds.sealed(self.offered_rows(), now - self.last < interval);
        self.last = now;

        let (mut catalog, mut builds) = (before.catalog, ledger.builds.clone());
        if let Some(change) = &change {
            catalog = CatalogRef { version: change.base.next(), extent: Some(change.extent), since: epoch };
            builds = self.builders.change(ledger, &change.builds, catalog, time);
        }
        let mut intake = Intake::default();
        if let Some(batch) = change.as_mut().and_then(|change| change.batch.take()) {
            self.writes.record(&batch, epoch);
            self.rations.charge(&batch);
            intake.push(batch, ledger);
        }
        let (tables, teams) = change.map(|change| (change.tables, change.teams)).unzip();
        let intake = self.take_batches(now, ledger, tables.as_deref(), (intake, room), admission);
        if is_early && intake.inputs.is_empty() && self.verdicts.is_empty() {
            // The batches that it was meant for can't enter yet, and must not cause one empty epoch after another.
            self.haste.suspend(now + self.epoch_interval);
        }
        let changes_retention = tables
            .iter()
            .flatten()
            .any(|rules| ledger.tables.get(&rules.id).is_some_and(|table| table.rules.retention != rules.retention));
        let rules = teams.as_deref().unwrap_or(&ledger.team_rules);
        // The ledger does not have a new retention yet, and a build must go by one retention throughout.
        let builds = self.builders.steps(now, ledger, builds, rules, !changes_retention);
        let work = Work {
            epoch,
            renumbered_from: None,
            time,
            leaps: ledger.leaps_with(Leap { to: time, length: leap }),
            catalog,
            watermarks: ledger.tables.iter().filter_map(|(&id, table)| Some((id, table.watermark?))).collect(),
            kept_versions: ledger.kept_versions(),
            held_since: Vec::new(),
            quiet: intake.inputs.is_empty(),
            inputs: intake.inputs,
            table_rows: Vec::new(),
            skipped_by: Default::default(),
            may_rest: false,
            reader_rows: admission.reader_rows,
            build: None,
            built: catalog.version,
        };
        Some(Seal {
            window: admission.window(),
            ahead_by: self.wrong_times.map_or(Duration::ZERO, |times| time.since(times.calendar)),
            builds,
            resuming,
            work: Arc::new(work),
            sequences: intake.sequences.into_values().chain(self.caught_up.due(ledger)).collect(),
            hashes: intake.replays.applied,
            // A sender whose clock is ahead thus makes no row late that one with a right clock would not.
            ahead: intake.ahead.into_iter().collect(),
            newest: intake.newest.into_iter().map(|(table, newest)| (table, newest.min(time))).collect(),
            late: intake.late.into_iter().collect(),
            late_batches: intake.late_batches,
            written: self.writes.of_epoch(epoch),
            tables,
            teams,
        })
    }

    /// Backpressure never holds back DDL alone: a DROP may be the cure. With rows it waits like any batch, and others pass it.
    fn next_change(
        &mut self,
        now: Instant,
        time: Timestamp,
        ledger: &Ledger,
        admission: &Admission,
    ) -> Option<CatalogChange> {
        let epoch = ledger.sealed().epoch.next();
        for _ in 0..self.changes.len() {
            let (asker, change, waiting) = self.changes.pop_front()?;
            let has_room = change.batch.as_ref().filter(|batch| !batch.writes.is_empty()).is_none_or(|batch| {
                admission.room(now) > 0
                    && admission.has_memory_for(batch)
                    && TableRooms::new(admission).admit(batch)
                    && self.rations.admit(batch)
            });
            if change.new_expiries.iter().any(|table| ledger.replicas().any(|it| it.members.has_stopped_table(*table)))
            {
                self.verdicts.push((asker, Verdict::Conflict));
                continue;
            }
            if !has_room || change.new_expiries.iter().any(|table| ledger.replicas().any(|it| it.has_unsaved(*table))) {
                match waiting.unwrap_or(now) {
                    since if now - since > OFFER_WAIT_MAX => self.verdicts.push((asker, Verdict::Overloaded)),
                    since => self.changes.push_back((asker, change, Some(since))),
                }
                continue;
            }
            let crosses_build = change.builds.by_team.iter().any(|(team, change)| match change {
                BuildChange::Keep => false,
                BuildChange::Start { whole, resumed, .. } => {
                    ledger.builds.contains_key(team)
                        || ledger.replicas_of(team).next().is_none()
                        || !ledger.keep.has(resumed)
                        || !whole.iter().all(|table| ledger.is_whole_at(*table, time))
                }
                // It would go back to nodes that the end of the build has freed.
                BuildChange::Cancel | BuildChange::Reduce => !ledger.builds_with_forks().contains_key(team),
            });
            let stale = change.base != ledger.sealed().catalog.version || self.is_too_old(change.extent.object, ledger);
            let lacks_team =
                change.teams.iter().any(|team| !team.views.is_empty() && !ledger.can_take_views(&team.name))
                    || !ledger.adopts_all_forks(&change.teams);
            // A team that is split off holds producers back until it has replayed all that its checkpoint lacks.
            let split = change
                .teams
                .iter()
                .find(|team| !team.name.is_first() && ledger.replicas_of(&team.name).next().is_none());
            let is_early =
                split.and_then(|team| self.relaying.get_mut(&team.name.first_of_pool())).map(|it| *it = true);
            let lacks_team = lacks_team || is_early.is_some();
            if let Some(refusal) = change.batch.as_ref().and_then(|batch| self.refusal_beside_change(batch, ledger)) {
                self.verdicts.push((asker, refusal));
                continue;
            }
            if !crosses_build && !stale && !lacks_team && !change.teams.iter().any(|team| ledger.revives_stop(team)) {
                self.verdicts.push((asker, Verdict::Applied(epoch)));
                return Some(change);
            }
            self.verdicts.push((asker, Verdict::Conflict));
        }
        None
    }

    /// Why the batch that comes with a change of the catalog can't be applied. It ends the batch's own locks.
    fn refusal_beside_change(&mut self, batch: &Batch, ledger: &Ledger) -> Option<Verdict> {
        if let Some(lock) = batch.read.and_then(|read| read.lock) {
            self.locks.release(lock);
        }
        match batch.writes.iter().find(|write| ledger.is_stopped(write.table)) {
            Some(write) => Some(Verdict::Stopped(write.table)),
            None if batch.slices().any(|slice| self.is_too_old(slice.extent.object, ledger)) => {
                Some(Verdict::Overloaded)
            }
            None if self.is_lost_to_wrong_time(batch, ledger) => Some(Verdict::TimeIsAhead),
            None => self.writes.conflict_with(batch, ledger.sealed().time).then_some(Verdict::Conflict),
        }
    }

    fn take_batches(
        &mut self,
        now: Instant,
        ledger: &Ledger,
        new_tables: Option<&[TableRules]>,
        (mut intake, room): (Intake, u64),
        admission: &Admission,
    ) -> Intake {
        let epoch = ledger.sealed().epoch.next();
        let catalog_changed = if new_tables.is_some() { epoch } else { ledger.sealed().catalog.since };
        self.refusals.begin(epoch);
        if let Some(tables) = new_tables {
            let exists = |table| tables.iter().any(|rules| rules.id == table);
            self.writes.retain(exists);
            self.offered.retain(exists);
        }
        let overdue = |offer: &Offer| now - offer.since > EARLY_WAIT_MAX;
        let given_up: Vec<Offer> = self.early.extract_if(.., |offer| overdue(offer)).collect();
        given_up.into_iter().for_each(|offer| self.offers.push_front(offer));
        // A producer's batches keep their order, so one that waits for room or a lock keeps the later ones waiting too.
        let (mut waiting, mut waiting_producers) = (Vec::new(), BTreeSet::new());
        let mut table_rooms = TableRooms::new(admission);
        while intake.rows < room
            && intake.bytes < admission.bytes_that_fit()
            && let Some(offer) = self.next_offer(now)
        {
            let producer = offer.batch.sequence.as_ref().map(|sequence| sequence.producer.clone());
            let stopped = offer.batch.writes.iter().map(|write| write.table).find(|table| ledger.is_stopped(*table));
            let is_behind = producer.as_ref().is_some_and(|producer| waiting_producers.contains(producer));
            // A statement does not wait behind a lock, since what it has read would be out of date by then.
            let is_locked_out = offer.batch.read.is_none() && self.locks.block(&offer.batch);
            let is_welcome = admission.has_memory_for(&offer.batch)
                && self.rations.admit(&offer.batch)
                && !self.awaits_new_expiry(&offer.batch);
            let has_room = is_welcome && table_rooms.admit(&offer.batch);
            if is_behind || is_locked_out || stopped.is_none() && !has_room {
                if !is_behind && !is_locked_out && is_welcome && now - offer.since > LONG_WAIT {
                    table_rooms.reserve(&offer.batch);
                }
                waiting_producers.extend(producer);
                waiting.push(offer);
                continue;
            }
            if let Some(lock) = offer.batch.read.and_then(|read| read.lock) {
                // The batches that waited for it follow in this epoch, before the next lock is granted.
                self.locks.release(lock);
                waiting_producers.clear();
                waiting.drain(..).rev().for_each(|offer| self.offers.push_front(offer));
            }
            let misplaced = offer.batch.sequence.as_ref().and_then(|sequence| intake.misplaced(sequence, ledger));
            let first = offer.batch.sequence.as_ref().map_or(0, |sequence| sequence.first);
            if matches!(misplaced, Some(Verdict::Gap { expected }) if first > expected) && !overdue(&offer) {
                self.early.push(offer);
                continue;
            }
            let Offer { asker, batch, .. } = offer;
            let exists = batch.writes.iter().all(|write| {
                let rules = match new_tables {
                    Some(tables) => tables.iter().find(|rules| rules.id == write.table),
                    None => ledger.tables.get(&write.table).map(|table| &table.rules),
                };
                rules.is_some_and(|rules| rules.altered == write.altered)
            });
            // Before a gateway refuses a numbered batch, it offers one that starts at 0.
            if let Some(producer) = producer.clone().filter(|_| first == 0) {
                self.refusals.record(producer, epoch);
            }
            let is_gap = matches!(misplaced, Some(Verdict::Gap { .. }));
            let comparison = if is_gap { None } else { intake.replays.compare(&batch, ledger) };
            let verdict = match misplaced {
                Some(Verdict::Duplicate(newest)) if let Some(found) = comparison => Verdict::Compared(newest, found),
                Some(verdict) => verdict,
                None if let Some(found) = comparison.filter(|found| found.likeness != Likeness::New) => {
                    Verdict::Compared(epoch, found)
                }
                None if !exists => Verdict::Unknown,
                None if let Some(table) = stopped => Verdict::Stopped(table),
                None if batch.slices().any(|slice| self.is_too_old(slice.extent.object, ledger)) => Verdict::Overloaded,
                None if self.is_lost_to_wrong_time(&batch, ledger) => Verdict::TimeIsAhead,
                None if self.refusals.supersede(&batch, catalog_changed) => Verdict::Overloaded,
                None if self.writes.conflict_with(&batch, ledger.sealed().time) || self.locks.block(&batch) => {
                    Verdict::Conflict
                }
                None if first == 1 && producer.as_ref().is_some_and(|new| !self.names.admit(new, ledger)) => {
                    Verdict::TooManyProducers
                }
                None => {
                    let follows = |early: &Offer| {
                        let sequences = early.batch.sequence.as_ref().zip(batch.sequence.as_ref());
                        sequences.is_some_and(|(next, this)| {
                            next.producer == this.producer && next.first == this.last.saturating_add(1)
                        })
                    };
                    if let Some(next) = self.early.iter().position(follows) {
                        self.offers.push_front(self.early.swap_remove(next));
                    }
                    self.writes.record(&batch, epoch);
                    table_rooms.fill(&batch);
                    self.rations.charge(&batch);
                    if let Some((sequence, found)) = batch.sequence.as_ref().zip(comparison) {
                        intake.replays.apply(sequence, found, ledger);
                    }
                    intake.push(batch, ledger);
                    let verdict = comparison.map_or(Verdict::Applied(epoch), |found| Verdict::Compared(epoch, found));
                    self.verdicts.push((asker, verdict));
                    continue;
                }
            };
            self.turns.refund(&asker.0, &batch);
            self.verdicts.push((asker, verdict));
        }
        for offer in waiting.into_iter().rev() {
            self.offers.push_front(offer);
        }
        self.note_departures();
        intake
    }

    /// The offer whose turn it is, or the oldest if that has waited long and is owed room.
    fn next_offer(&mut self, now: Instant) -> Option<Offer> {
        let mut position = 0;
        if self.waited(now) > LONG_WAIT
            && let Some((index, oldest)) = self.offers.iter().enumerate().min_by_key(|(_, offer)| offer.since)
            && self.turns.prefers_oldest(&self.offers[0].batch, &oldest.batch)
        {
            position = index;
        }
        self.offers.remove(position)
    }

    fn refuse_overdue(&mut self, now: Instant, numbered_wait_max: Duration) {
        // A batch that waits in vain takes room in its gateway from the tables that no fork holds back.
        let (mut is_hopeless, fork) = (self.rations.forecast(), self.awaited_fork().cloned());
        self.last_awaited = fork.map(|fork| (fork, now)).or(self.last_awaited.take());
        self.offers.retain(|offer| {
            let wait_max = if offer.batch.sequence.is_some() { numbered_wait_max } else { OFFER_WAIT_MAX };
            let refused = wait_max.checked_sub(now - offer.since).is_none_or(|left| is_hopeless(&offer.batch, left));
            if refused {
                self.turns.refund(&offer.asker.0, &offer.batch);
                self.verdicts.push((offer.asker.clone(), Verdict::Overloaded));
            }
            !refused
        });
        drop(is_hopeless);
        self.note_departures();
    }

    fn note_departures(&mut self) {
        self.turns.advance(self.offers.front().map(|offer| offer.turn));
        self.oldest = self.offers.iter().map(|offer| offer.since).min();
    }
}

impl Intake {
    /// The verdict on a batch that is not its producer's next.
    fn misplaced(&self, sequence: &Sequence, ledger: &Ledger) -> Option<Verdict> {
        let here = self.sequences.get(&sequence.producer).map(|newest| (newest.last, ledger.sealed().epoch.next()));
        let (last, epoch) = here.or(ledger.producers.get(&sequence.producer).copied()).unwrap_or_default();
        let expected = last.saturating_add(1);
        if (1..=last).contains(&sequence.last) {
            Some(Verdict::Duplicate(epoch))
        } else {
            (sequence.first != expected || sequence.last < expected).then_some(Verdict::Gap { expected })
        }
    }

    fn push(&mut self, Batch { sequence, writes, marks, .. }: Batch, ledger: &Ledger) {
        for write in writes {
            self.write(write, sequence.as_ref(), ledger);
        }
        let marks =
            marks.into_iter().map(|(producer, position)| Sequence { producer, first: position, last: position });
        self.sequences.extend(marks.chain(sequence).map(|sequence| (sequence.producer.clone(), sequence)));
    }

    fn write(
        &mut self,
        Write { table, operation, slices, event_times, .. }: Write,
        sequence: Option<&Sequence>,
        ledger: &Ledger,
    ) {
        let watermark = ledger.tables.get(&table).and_then(|table| table.watermark);
        let watermark = watermark.filter(|watermark| event_times.oldest.is_some_and(|oldest| oldest < *watermark));
        for slice in slices {
            self.inputs.push(Input { table, operation, slice, position: self.rows, watermark, replayed: None });
            self.rows += u64::from(slice.rows);
            self.bytes += u64::from(slice.bytes);
        }
        if let Some(watermark) = watermark {
            self.late_batches.extend(sequence.cloned().map(|sequence| LateBatch { sequence, watermark }));
            *self.late.entry(table).or_default() += 1;
        }
        self.ahead.extend(event_times.is_ahead.then_some(table));
        if let Some(time) = event_times.newest {
            self.newest.entry(table).and_modify(|newest| *newest = time.max(*newest)).or_insert(time);
        }
    }
}

#[cfg(test)]
mod tests;
pub mod unsaved;
