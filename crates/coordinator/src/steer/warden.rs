//! Decides which views and tables must be stopped so that the others can go on.
//!
//! There are five ways to be stopped:
//! 1. A worker halts, and names the culprit.
//! 2. Workers keep dying while they report the same suspect. This finds what the kernel kills them for.
//! 3. Something has been dropped, and an older epoch, which still has it, is stuck. A replan is stopped too if an object can't be read.
//! 4. A view keeps a worker's memory or disk full, although its input is held back and checkpoints go on.
//! 5. A gateway has found that its replicas disagree.
//!
//! A view that is only costly is not stopped. See [`super::forking`].
//!
//! A stop lasts until somebody resumes the view, so a shortage of memory just after workers were lost is first put down to
//! that. But it is excused for long only where results stay fresh meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use freshet_protocol::backlog::OwedToSinks;
use freshet_protocol::control::Fault;
use freshet_protocol::engine::BEGUN_EPOCHS_MAX;
use freshet_protocol::results::Failure;
use freshet_protocol::step::Step;
use freshet_protocol::stop::{Culprit, Evidence, Occupation, StoppedTable, Suspect};
use freshet_protocol::work::BuildStep;
use freshet_protocol::{CatalogVersion, Epoch, Generation, TableId, ViewId};
use tokio::time::Instant;

use super::forking::{self, Remedy};
use super::owed::Halted;
use super::{Known, Roster};
use crate::log::{Members, ReplicaLedger};

/// Batches are withheld from a worker that has used this share of its memory budget.
const MEMORY_SHARE_MAX: f64 = 0.9;
/// This much of its journals, recent changes and caches does not count towards that, but no more than half of the budget.
/// They swell while a checkpoint is written, which takes no less time for a small worker. Withholding batches then only
/// leaves it idle afterwards. It comes out of the 200 MiB that a process may take beyond its budget.
const EXCUSED_BYTES_MAX: u64 = 32 << 20;
/// If it stays there for this long without relief, the views that it names as hogs are stopped. During a backfill it is
/// twice as long, so that a gateway has time to cancel a replan that does not fit.
const MEMORY_PATIENCE: Duration = Duration::from_secs(10);
/// And so many checkpoints must have come meanwhile. The second frees what was dropped, and the third what merges left out.
const CHECKPOINTS_WITHOUT_RELIEF: u32 = 3;
/// After the last of those, the worker has this long to free what they allow, and to report that.
const REPORT_WAIT: Duration = Duration::from_secs(6);
/// It counts as relief if the memory, the state or the stored bytes fall by one part in so many.
const RELIEF_PARTS: u64 = 100;
/// The spell also begins anew if the memory or the state passes its peak by one part in so many, as it does while a very large epoch
/// is still being computed. Otherwise nothing would count as relief until all of that epoch had been flushed.
/// The stored bytes do not count here, since every checkpoint adds to them.
const GROWTH_PARTS: u64 = 20;
/// But for this long after a loss of workers it counts as overload.
const SHORT_HANDED_FOR: Duration = Duration::from_secs(60);
/// After losing half of the workers or more, ignore out-of-memory faults for this long, in case they restart.
/// Keep it short: every view is stalled until the epoch fits or the offending view is stopped.
const RESTART_WAIT_MAX: Duration = Duration::from_secs(4);
/// A suspect is stopped once workers have died of it in this many generations, with no checkpoint past its epoch. Workers
/// also die by chance, and more often during long work than during much allocation.
const DEATHS_WHILE_GROWING: usize = 3;
const DEATHS_WHILE_RUNNING: usize = 12;
/// After so many with no checkpoint in between, the members are told to [beware](freshet_protocol::control::Order::Beware).
/// Those deaths may have come too soon for any report, so they count against a suspect that all later ones name.
const DEATHS_UNTIL_WARY: usize = 3;
/// A replay does without what has been dropped once workers have died in it more often than this.
const DEATHS_IN_REPLAY: usize = 5;
/// What has been dropped is stopped in older epochs too, once no epoch has finished for this long, and the workers have spent
/// this much more time on it than on anything else. That costs a replay, which would only add to any other delay.
const STUCK_AFTER: Duration = Duration::from_secs(1);
/// Where that may cost a newer view its state, a member must have had a problem, such as a damaged object, for this long.
const PROBLEM_PATIENCE: Duration = Duration::from_secs(10);

/// The interface's error code, and a message that follows "was stopped:".
pub(super) type Reason = (&'static str, &'static str);

pub(super) const OUT_OF_MEMORY: Reason = ("out_of_memory", "an epoch's input to it did not fit in a worker's memory");
const KILLS_WORKERS: Reason =
    ("worker_died", "workers kept dying while they computed it, most likely for lack of memory");
const BUG: Reason = ("internal_error", "its input met a bug, which a worker has logged");
const DISAGREEMENT: Reason = (Failure::REPLICAS_DISAGREE, "its replicas disagree");
const UNREADABLE: Reason = ("internal_error", "an object in the store could not be read");
pub(super) const DROPPED: Reason = (freshet_protocol::stop::DROPPED, "it was dropped");

impl Known {
    /// The memory that counts against the worker's budget when producers are admitted.
    pub fn charged_bytes(&self) -> u64 {
        let passing_bytes = self.vitals.resident_bytes.saturating_sub(self.vitals.essential_bytes);
        self.vitals.resident_bytes - passing_bytes.min(EXCUSED_BYTES_MAX).min(self.identity.memory_budget / 2)
    }

    pub fn is_short_of_memory(&self) -> bool {
        self.vitals.is_cache_full
            || (self.charged_bytes() + self.other_seats_bytes) as f64
                > self.identity.memory_budget as f64 * MEMORY_SHARE_MAX
    }

    /// The figures of which one falls while a shortage is passing by itself.
    fn sizes(&self) -> [u64; 3] {
        [self.vitals.resident_bytes, self.vitals.state_bytes, self.vitals.stored_bytes]
    }
}

/// Where a team is not getting on.
#[derive(Clone, Copy, Default)]
pub struct Stall {
    /// For how long no epoch has finished for the first time, although one was waiting.
    pub length: Duration,
    /// Of the first unfinished epoch. The stops of the next generation begin with it.
    pub catalog: CatalogVersion,
    /// That epoch.
    pub epoch: Epoch,
    /// The newest that has finished in any generation.
    pub furthest: Epoch,
    /// As [`Shown::hopeless_epoch`](super::Shown::hopeless_epoch).
    pub hopeless: Option<Epoch>,
    /// As [`Steering::stands_still`](super::Steering::stands_still).
    pub is_endless: bool,
    /// The other twin is getting on, so nobody waits for this one.
    pub is_hidden: bool,
    /// As [`Steering::are_tails_in_the_way`](super::Steering::are_tails_in_the_way).
    pub must_replay: bool,
}

impl Stall {
    /// The newest epoch whose input may be in the way. Epochs overlap, and a fork computes several as one.
    fn reach(&self, ledger: &ReplicaLedger) -> Epoch {
        ledger.nearest_unskipped(Epoch(self.epoch.max(self.furthest.next()).0 + BEGUN_EPOCHS_MAX as u64))
    }
}

/// What the next generation is to do without.
#[derive(Default)]
pub struct Stops {
    pub views: Vec<Failure>,
    pub tables: TableChanges,
    /// The stops to lift, because their views have moved to other teams. Such a view is built afresh if it comes back.
    pub lifted: Vec<ViewId>,
    pub remedy: Option<Remedy>,
    /// Why they are due, which the code of something that is stopped again, or has been dropped, does not tell.
    pub lacks_memory: bool,
    pub has_killed: bool,
}

/// The tables to stop, and those that have caught up after `RESUME` and are to run again.
#[derive(Default)]
pub struct TableChanges {
    pub(super) stopped: BTreeMap<TableId, Reason>,
    resumed: BTreeSet<TableId>,
}

impl Stops {
    pub fn is_empty(&self) -> bool {
        self.views.is_empty()
            && self.lifted.is_empty()
            && self.remedy.is_none()
            && self.tables.stopped.is_empty()
            && self.tables.resumed.is_empty()
    }

    /// Those that sinks may still be owed epochs of. A sink is not to get any more of a view whose changes are in doubt.
    pub(super) fn of_sound(&self) -> impl Iterator<Item = Halted<'_>> {
        let views = self.views.iter().filter(|stop| stop.code != Failure::REPLICAS_DISAGREE);
        let views = views.filter(|stop| !stop.view.is_replan() && !stop.view.is_narrowing());
        let tables = self.tables.stopped.iter().map(|(table, (code, _))| (ViewId(table.0), *code));
        let depends_on_workers = self.lacks_memory || self.has_killed;
        views.map(|stop| (stop.view, &*stop.code)).chain(tables).map(move |(id, code)| Halted {
            id,
            code,
            depends_on_workers,
        })
    }

    pub(super) fn add(&mut self, culprit: &Culprit, reason: Reason) {
        let is_anything = !matches!(culprit, Culprit::Views(views) if views.is_empty());
        self.lacks_memory |= is_anything && reason == OUT_OF_MEMORY;
        self.has_killed |= is_anything && reason == KILLS_WORKERS;
        match culprit {
            Culprit::Views(views) if reason == OUT_OF_MEMORY => {
                self.views.extend(views.iter().copied().map(Failure::out_of_memory));
            }
            Culprit::Views(views) => {
                self.views.extend(views.iter().map(|view| Failure::stopped(*view, reason.0, reason.1)));
            }
            Culprit::Table(table) => {
                self.tables.stopped.insert(*table, reason);
            }
        }
    }
}

impl TableChanges {
    /// Makes them part of a new generation.
    pub fn apply(self, members: &mut Members, ledger: &ReplicaLedger) {
        let (generation, version) = (members.generation, ledger.sealed().catalog.version);
        // A table that has been dropped is forgotten once no replay can meet it.
        let is_gone = |table| !ledger.tables.contains_key(&table) && ledger.checkpoint.catalog.version == version;
        members.stopped_tables.retain(|stop| !self.stopped.contains_key(&stop.table) && !is_gone(stop.table));
        for stop in members.stopped_tables.iter_mut().filter(|stop| self.resumed.contains(&stop.table)) {
            tracing::info!(table = %stop.table, "a stopped table has caught up");
            stop.resumed = Some(version);
        }
        for (table, (code, message)) in self.stopped {
            tracing::warn!(%table, code, "stopping a table");
            let (code, message) = (code.to_owned(), message.to_owned());
            let version =
                if is_resumed_in_advance(ledger, table) { ledger.checkpoint.catalog.version } else { version };
            members.stopped_tables.push(StoppedTable { table, code, message, generation, version, resumed: None });
        }
    }
}

/// Whether a team meets a table's batch only after another team has stopped the table for it, and `RESUME` has been said.
/// That statement then counts for this team too, once.
fn is_resumed_in_advance(ledger: &ReplicaLedger, table: TableId) -> bool {
    let resumed = ledger.tables.get(&table).map(|table| table.rules.resumed);
    let has_used_it = |stop: &StoppedTable| stop.table == table && (stop.is_stopped() || stop.resumed >= resumed);
    resumed > Some(ledger.checkpoint.catalog.version) && !ledger.members.stopped_tables.iter().any(has_used_it)
}

/// A spell in which some worker's memory or disk has been full, and nothing has brought relief.
struct Shortage {
    generation: Generation,
    since: Instant,
    is_building: bool,
    /// The newest checkpoint, and how many have come in this spell.
    checkpoint: Epoch,
    checkpoints: u32,
    /// When they were last too few.
    lacked_checkpoints: Instant,
    /// The lowest that each of [`Known::sizes`] has been on the fullest worker, to within [`RELIEF_PARTS`].
    sizes: [u64; 3],
    /// The highest, to within [`GROWTH_PARTS`]. The lowest is counted from then on.
    peaks: [u64; 3],
}

impl Shortage {
    fn new(now: Instant, ledger: &ReplicaLedger, sizes: [u64; 3]) -> Shortage {
        let (generation, checkpoint) = (ledger.members.generation, ledger.checkpoint.epoch);
        Shortage {
            generation,
            since: now,
            is_building: ledger.is_building(),
            checkpoint,
            checkpoints: 0,
            lacked_checkpoints: now,
            sizes,
            peaks: sizes,
        }
    }

    /// Returns whether waiting any longer is of no use.
    fn is_lasting(&mut self, now: Instant, checkpoint: Epoch, is_building: bool, sizes: [u64; 3]) -> bool {
        // The end of a backfill frees either the old plans or the new ones.
        let mut begins_anew = std::mem::replace(&mut self.is_building, is_building) && !is_building;
        let growth_counts = [true, true, false];
        for (((lowest, peak), size), counts) in self.sizes.iter_mut().zip(&mut self.peaks).zip(sizes).zip(growth_counts)
        {
            if counts && size > *peak + *peak / GROWTH_PARTS {
                (*lowest, *peak, begins_anew) = (size, size, true);
            } else if size < *lowest - *lowest / RELIEF_PARTS {
                (*lowest, begins_anew) = (size, true);
            }
        }
        if std::mem::replace(&mut self.checkpoint, checkpoint) != checkpoint {
            self.checkpoints += 1;
        }
        if begins_anew {
            (self.since, self.checkpoints) = (now, 0);
        }
        let patience = if is_building { 2 * MEMORY_PATIENCE } else { MEMORY_PATIENCE };
        if self.checkpoints < CHECKPOINTS_WITHOUT_RELIEF {
            self.lacked_checkpoints = now;
        }
        now - self.since > patience && now - self.lacked_checkpoints > REPORT_WAIT
    }
}

#[derive(Default)]
pub struct Warden {
    /// What gateways want stopped, until it is. A keyed table goes by its own number.
    pub demanded: BTreeMap<ViewId, Failure>,
    /// How many members there were before the last loss, and when that was.
    before_loss: Option<(usize, Instant)>,
    shortage: Option<Shortage>,
    /// How many members there were at the last review, and when that number last fell, for whatever reason.
    members: usize,
    shrunk: Option<Instant>,
    /// The checkpoint within an epoch since which `deaths` have been counted.
    progress: Option<Step>,
    /// Since when a member of this fork has had a full disk.
    disk_full_since: Option<Instant>,
    /// What the members that died were busy with, once for each generation and culprit.
    deaths: Vec<(Generation, Suspect)>,
    /// The newest checkpoint, and the generations in which a member has died since.
    unsaved_deaths: (Step, BTreeSet<Generation>),
    /// The generations in which a member has died, since an epoch last finished.
    fatal_generations: BTreeSet<Generation>,
    /// How much more time the members have lately spent on what has been dropped than on anything else.
    wasted: Duration,
    reviewed: Option<Instant>,
    /// For how much of the present stall some member has had a problem.
    troubled: Duration,
}

impl Warden {
    pub fn note_loss(&mut self, now: Instant, members_before: usize) {
        self.before_loss = Some((members_before, now));
    }

    /// Whether the members keep dying before they can write a checkpoint.
    pub fn is_wary(&self) -> bool {
        self.unsaved_deaths.1.len() >= DEATHS_UNTIL_WARY
    }

    /// Whether a member of this generation has died while it reported a suspect.
    pub fn has_suspect_in(&self, generation: Generation) -> bool {
        self.deaths.iter().any(|(died_in, _)| *died_in == generation)
    }

    /// What this generation can't go on with.
    pub fn review(&mut self, now: Instant, roster: &Roster, ledger: &ReplicaLedger, stall: Stall) -> Stops {
        let (members, mut stops) = (ledger.members, Stops::default());
        self.note_deaths(roster, ledger, stall.length);
        // During a build the culprit is most likely a new view, with which nothing is lost.
        let is_short_handed = !ledger.is_building() && self.had(now, 2 * members.workers.len(), RESTART_WAIT_MAX);
        let reports = roster.progress(members).flatten().chain(roster.last_words(members));
        let mut costly = Vec::new();
        for fault in reports.filter_map(|progress| progress.fault.as_ref()) {
            match fault {
                Fault::OutOfMemory(culprit) if !is_short_handed || self.deaths_of(culprit).count() > 0 => {
                    stops.add(culprit, OUT_OF_MEMORY);
                }
                Fault::Costly(fork) => costly.push(fork),
                Fault::Broken(failures) => stops.views.extend_from_slice(failures),
                Fault::BrokenTable(table) => stops.add(&Culprit::Table(*table), BUG),
                Fault::OutOfMemory(_)
                | Fault::Severed(_)
                | Fault::Unreachable(_)
                | Fault::Malformed(_)
                | Fault::LacksTails => {}
            }
        }
        if stops.is_empty() {
            for culprit in self.killers(ledger) {
                stops.add(culprit, KILLS_WORKERS);
            }
        }
        if self.is_stuck_on_dropped(now, roster, ledger, stall) {
            let (failing, mut in_the_way) = (self.has_failing_replay().then_some(stall.epoch), Stops::default());
            stop_dropped(ledger, failing, stall.reach(ledger), &mut in_the_way);
            // What only later epochs have is no reason to go back, but leaving it out now may save another replay.
            if !in_the_way.is_empty() {
                stops.has_killed |= self.fatal_generations.len() > 1;
                stop_dropped(ledger, failing, ledger.sealed().epoch.max(stall.reach(ledger)), &mut stops);
            }
        }
        if let Some(epoch) = stall.hopeless {
            let deferred = members.stopped.iter().filter(|stop| members.stopped_since.spares(stop.view, epoch));
            stops.views.extend(deferred.cloned());
        }
        // A stop would close a twin, so while one hides the stall there is time to find out whether a machine misreads.
        if stall.length > if stall.is_hidden { PROBLEM_PATIENCE } else { STUCK_AFTER }
            && has_problem(roster, ledger.members)
        {
            stops.add(&Culprit::Views(reading_replan(ledger).into_iter().collect()), UNREADABLE);
        }
        stops.add(&Culprit::Views(self.hogs(now, roster, ledger)), OUT_OF_MEMORY);
        self.demanded.retain(|view, failure| {
            let table = TableId(view.0);
            if ledger.id.team.is_default() && ledger.tables.contains_key(&table) && !members.has_stopped_table(table) {
                stops.add(&Culprit::Table(table), DISAGREEMENT);
            } else if ledger.computes(*view) && !members.has_stopped(*view) {
                stops.views.push(failure.clone());
            } else {
                return false;
            }
            true
        });
        forking::decide(&costly, ledger, &mut stops);
        if stall.is_endless {
            forking::make_way_for_sinks(ledger, &mut stops);
        }
        spare_ended_replans(ledger, &mut stops);
        let caught_up = |stop: &&StoppedTable| ledger.is_resuming(stop) && ledger.state.held.is_caught_up(stop.table);
        stops.tables.resumed.extend(members.stopped_tables.iter().filter(caught_up).map(|stop| stop.table));
        stops.lifted.extend(members.stopped.iter().map(|stop| stop.view).filter(|view| ledger.has_moved_away(*view)));
        stops
    }

    /// Whether the team is to go back to its checkpoint, and do without what has been dropped since.
    fn is_stuck_on_dropped(&mut self, now: Instant, roster: &Roster, ledger: &ReplicaLedger, stall: Stall) -> bool {
        let elapsed = self.reviewed.replace(now).map_or(Duration::ZERO, |reviewed| now - reviewed);
        // A member that can't read an input is working for nothing.
        let has_problem = has_problem(roster, ledger.members);
        self.troubled += if has_problem { elapsed } else { Duration::ZERO };
        if stall.length.is_zero() {
            (self.wasted, self.troubled) = Default::default();
            return false;
        }
        // A view of a newer catalog may have taken over the dropped one's state, and would lose it. These epochs have finished
        // once, so they are waited for unless there are signs that they never will again. So are those that a sink is due.
        if stall.catalog < ledger.state.reached || ledger.owed_to_sinks() == OwedToSinks::AllEpochs {
            self.wasted = Duration::ZERO;
            return self.has_failing_replay();
        }
        let members = ledger.members.workers.iter().filter_map(|worker| roster.process(worker));
        let occupations = members.filter_map(|known| known.vitals.occupation.as_ref());
        let mut are_wasted: Vec<bool> = occupations.map(|occupation| is_for_dropped(occupation, ledger)).collect();
        if are_wasted.is_empty() {
            // No engine is working, so the time may go into sending or saving what a suspect has made.
            let suspects = roster.progress(ledger.members).flatten().filter_map(|progress| progress.suspect.as_ref());
            are_wasted.extend(suspects.map(|suspect| names_dropped(suspect, ledger)));
        }
        let part = elapsed / are_wasted.len().max(1) as u32;
        let wasting = are_wasted.iter().filter(|is_wasted| **is_wasted).count() as u32;
        let (more, less) = (part * wasting, part * (are_wasted.len() as u32 - wasting));
        self.wasted = (self.wasted + more).saturating_sub(less).min(STUCK_AFTER);
        stall.length > STUCK_AFTER && (self.wasted == STUCK_AFTER || has_problem || self.fatal_generations.len() > 1)
    }

    fn has_failing_replay(&self) -> bool {
        self.fatal_generations.len() > DEATHS_IN_REPLAY || self.troubled > PROBLEM_PATIENCE
    }

    fn note_deaths(&mut self, roster: &Roster, ledger: &ReplicaLedger, standstill: Duration) {
        let generation = ledger.members.generation;
        self.deaths.retain(|(_, suspect)| suspect.epoch > ledger.checkpoint.epoch);
        // Workers may die by chance during a large epoch, which then gets further between their deaths.
        let progress = ledger.state.partial.as_ref().map(|checkpoint| checkpoint.step());
        if progress > self.progress {
            (self.progress, self.deaths) = (progress, Vec::new());
        }
        if standstill < STUCK_AFTER / 4 {
            self.fatal_generations.clear();
        }
        if self.unsaved_deaths.0 != ledger.newest_checkpoint().step() {
            self.unsaved_deaths = (ledger.newest_checkpoint().step(), BTreeSet::new());
        }
        for progress in roster.last_words(ledger.members) {
            self.unsaved_deaths.1.insert(generation);
            self.fatal_generations.insert(generation);
            let is_new =
                |suspect: &&Suspect| !self.deaths_of(&suspect.culprit).any(|(died_in, _)| *died_in == generation);
            if let Some(suspect) = progress.suspect.as_ref().filter(is_new) {
                tracing::warn!(?suspect, "a worker has died while it was busy with this");
                self.deaths.push((generation, suspect.clone()));
            }
        }
    }

    fn deaths_of(&self, culprit: &Culprit) -> impl Iterator<Item = &(Generation, Suspect)> {
        self.deaths.iter().filter(move |(_, suspect)| suspect.culprit == *culprit)
    }

    /// The suspects of this generation's deaths that have killed too often.
    fn killers<'a>(&'a self, ledger: &'a ReplicaLedger) -> impl Iterator<Item = &'a Culprit> {
        let suspects = self.deaths.iter().filter(|(died_in, _)| *died_in == ledger.members.generation);
        suspects.map(|(_, suspect)| &suspect.culprit).filter(|culprit| {
            let growing = self.deaths_of(culprit).filter(|(_, suspect)| suspect.evidence == Evidence::Growing);
            let named = self.deaths_of(culprit).count();
            let unnamed = self.unsaved_deaths.1.len().saturating_sub(named).min(DEATHS_UNTIL_WARY);
            growing.count() >= DEATHS_WHILE_GROWING || named + unnamed >= DEATHS_WHILE_RUNNING
        })
    }

    /// Whether there were this many members until a loss within that time.
    fn had(&self, now: Instant, members: usize, within: Duration) -> bool {
        self.before_loss.is_some_and(|(before, lost)| before >= members && now - lost < within)
    }

    /// The views that keep a worker at its budget, and so keep the ingestion of their tables shut.
    fn hogs(&mut self, now: Instant, roster: &Roster, ledger: &ReplicaLedger) -> Vec<ViewId> {
        let members = ledger.members;
        let short = members.workers.iter().filter_map(|worker| roster.process(worker));
        let short: Vec<&Known> = short.filter(|known| known.is_short_of_memory()).collect();
        let running =
            |known: &&Known| known.vitals.hogs.iter().copied().filter(|it| !members.has_stopped(*it)).collect();
        // A worker names none while a long read holds its memory, and that time must not count against any view.
        let hogs: Vec<ViewId> = short.iter().map(running).find(|hogs: &Vec<_>| !hogs.is_empty()).unwrap_or_default();
        if std::mem::replace(&mut self.members, members.workers.len()) > members.workers.len() {
            self.shrunk = Some(now);
        }
        // A worker that is joining, or that has been relieved for being slow, will take its share again, if it can be dialed.
        let may_help = |known: &Known| {
            let is_willing = roster.is_alive(now, known) && known.is_reachable() && !known.progress.draining;
            is_willing && roster.is_dealt(known) && !members.workers.contains(&known.identity)
        };
        let is_to_blame = !hogs.is_empty()
            && self.shrunk.is_none_or(|shrunk| now - shrunk > SHORT_HANDED_FOR)
            && !roster.iter().any(may_help);
        self.shortage.take_if(|shortage| !is_to_blame || shortage.generation != members.generation);
        // No input is held back for a fork, so it would keep the disk full for the other teams too.
        let fills_disk = is_to_blame && ledger.id.team.is_fork() && short.iter().any(|it| it.vitals.is_cache_full);
        self.disk_full_since = fills_disk.then(|| self.disk_full_since.unwrap_or(now));
        if !is_to_blame {
            return Vec::new();
        } else if self.disk_full_since.is_some_and(|since| now - since > REPORT_WAIT) {
            return hogs;
        }
        let sizes = std::array::from_fn(|figure| short.iter().map(|known| known.sizes()[figure]).max().unwrap_or(0));
        let shortage = self.shortage.get_or_insert_with(|| Shortage::new(now, ledger, sizes));
        // The space that a merge frees shows only once a checkpoint has it.
        if short.iter().any(|known| known.vitals.is_merging) {
            shortage.checkpoints = 0;
        }
        if shortage.is_lasting(now, ledger.checkpoint.epoch, ledger.is_building(), sizes) { hogs } else { Vec::new() }
    }
}

fn has_problem(roster: &Roster, members: &Members) -> bool {
    members.workers.iter().filter_map(|worker| roster.process(worker)).any(|known| known.vitals.problem.is_some())
}

/// Whether a suspect may be something that has been dropped.
fn names_dropped(suspect: &Suspect, ledger: &ReplicaLedger) -> bool {
    is_for_dropped(&Occupation { culprit: suspect.culprit.clone(), is_explosion: true }, ledger)
}

/// Whether some work may end if what has been dropped is left out.
fn is_for_dropped(Occupation { culprit, is_explosion }: &Occupation, ledger: &ReplicaLedger) -> bool {
    let replan = ledger.build().map(|build| ViewId::of_replan(build.version));
    let is_dropped = |view: &ViewId| !ledger.computes(*view) && Some(*view) != replan;
    match culprit {
        Culprit::Views(views) => views.iter().all(is_dropped) || *is_explosion && views.iter().any(is_dropped),
        Culprit::Table(table) => !ledger.tables.contains_key(table),
    }
}

/// The running replan, if a replay from the checkpoint would read old input for it. Nobody has asked for a replan, so there
/// is nothing that anybody could drop to get past it.
fn reading_replan(ledger: &ReplicaLedger) -> Option<ViewId> {
    let version = ledger.build().filter(|build| build.ends_with_others)?.version;
    let reads = |step: &BuildStep| step.version == version && step.reads_store();
    let mut unsaved = ledger.epochs_after(ledger.checkpoint.epoch);
    unsaved.any(|work| work.build.as_ref().is_some_and(reads)).then(|| ViewId::of_replan(version))
}

fn spare_ended_replans(ledger: &ReplicaLedger, stops: &mut Stops) {
    if stops.views.iter().any(|stop| stop.view.is_replan()) {
        for work in ledger.epochs_after(ledger.checkpoint.epoch) {
            work.build.iter().for_each(|step| step.spare_ended_replan(&mut stops.views));
        }
    }
}

/// Adds the views and tables that have been dropped, and the builds that have been cancelled, but that a replay from the checkpoint would still compute.
/// Those that are computed only for sinks count if they are in the `failing` epoch. Tables and builds count if they have input `upto` that epoch.
fn stop_dropped(ledger: &ReplicaLedger, failing: Option<Epoch>, upto: Epoch, stops: &mut Stops) {
    let (members, stuck) = (ledger.members, failing.unwrap_or(Epoch(u64::MAX)));
    let runs = |view| !members.has_stopped(view) || members.stopped_since.spares(view, stuck);
    // A view that was moved away may have been moved back since.
    let is_due = |view: &ViewId| runs(*view) && !ledger.computes(*view);
    let views = ledger.state.dropped.iter().map(|(_, view)| *view).filter(is_due);
    stops.add(&Culprit::Views(views.collect()), DROPPED);
    let mut unfinished = BTreeSet::new();
    for work in ledger.epochs_after(ledger.checkpoint.epoch) {
        let is_met = work.epoch <= upto;
        let inputs = work.all_inputs().filter(|input| is_met && !members.withholds(input.table, stuck));
        for input in inputs.filter(|input| !ledger.tables.contains_key(&input.table)) {
            stops.add(&Culprit::Table(input.table), DROPPED);
        }
        if let Some(step) = &work.build {
            if step.last {
                unfinished.remove(&step.version);
            } else if is_met && step.reads_store() && ledger.build().is_none_or(|build| build.version != step.version) {
                unfinished.insert(step.version);
            }
        }
    }
    stops.add(&Culprit::Views(unfinished.into_iter().rev().map(ViewId::of_replan).collect()), DROPPED);
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use freshet_protocol::control::{Identity, Progress, Vitals};
    use freshet_protocol::gateway::{Sealed, TableRules, TeamRules};
    use freshet_protocol::kept::{KeptId, Restore};
    use freshet_protocol::team::Replica;
    use freshet_protocol::work::{Input, Operation, Slice, Work};
    use freshet_protocol::{Extent, Kind, ObjectKey, Peer, TeamId};

    use super::*;
    use crate::log::{Ledger, ReplicaRecord, Table};

    /// The second at which views would be stopped, if any within five minutes. `at` gives, for each second, the newest
    /// checkpoint, whether a backfill runs, and the worker's memory.
    fn stopped_at(at: impl Fn(u64) -> (u64, bool, u64)) -> Option<u64> {
        let (since, (_, is_building, bytes)) = (Instant::now(), at(0));
        let (generation, checkpoint) = (Generation(1), Epoch(0));
        let mut shortage = Shortage {
            generation,
            since,
            is_building,
            checkpoint,
            checkpoints: 0,
            lacked_checkpoints: since,
            sizes: [bytes; 3],
            peaks: [bytes; 3],
        };
        (1..300).find(|second| {
            let (checkpoint, is_building, bytes) = at(*second);
            shortage.is_lasting(since + Duration::from_secs(*second), Epoch(checkpoint), is_building, [bytes; 3])
        })
    }

    #[test]
    fn damaged_kept_checkpoint_wedges_team_only_until_its_view_is_dropped() {
        let restores = Some(vec![Restore { kept: KeptId(1), sources: Default::default() }]);
        let mut ledger = Ledger::default();
        ledger.epochs.push_back(Work { epoch: Epoch(1), ..Work::default() }.into());
        ledger.steps.insert(Epoch(1), [(TeamId::default(), BuildStep { restores, ..BuildStep::default() })].into());
        let mut stops = Stops::default();
        stop_dropped(&ledger.default_replica(), None, Epoch(1), &mut stops);
        Arc::make_mut(&mut ledger.default_mut().members).stopped = stops.views;
        let work = ledger.default_replica().epochs_after(Epoch(0)).next().unwrap();
        assert!(work.is_restoring() && work.restores().is_empty());
    }

    /// A team of one worker that has the view 1, and has dropped the view 2. The second of its two catalogs has both.
    fn with_dropped_view() -> Ledger {
        let (name, views) = (TeamId::default(), [ViewId(1)].into_iter().collect());
        let (settings, versions, forgetful) = Default::default();
        let rules = TeamRules {
            name,
            settings,
            views,
            versions,
            ignored: Default::default(),
            starting_share: None,
            may_skip: false,
            owed_to_sinks: Default::default(),
            for_events: Default::default(),
            outlasting: Default::default(),
            replicates: false,
            forgetful,
        };
        let mut ledger = Ledger { team_rules: vec![rules], ..Ledger::default() };
        for number in [1, 2] {
            let mut work = Work { epoch: Epoch(number), ..Work::default() };
            work.catalog.version = CatalogVersion(number);
            ledger.epochs.push_back(work.into());
        }
        let (name, address, replica) = ("w".into(), "host:1".into(), Replica::default());
        let worker = Identity { name, address, replica, incarnation: 1, threads: 1, memory_budget: 1 << 30 };
        Arc::make_mut(&mut ledger.default_mut().members).workers.push(worker);
        ledger.default_mut().dropped.push((Epoch(3), ViewId(2)));
        ledger
    }

    #[test]
    fn a_resume_counts_once_for_a_team_that_stops_the_table_in_an_earlier_epoch() {
        let (mut ledger, table) = (with_dropped_view(), TableId(3));
        let rules = TableRules {
            id: table,
            retention: None,
            altered: CatalogVersion(0),
            watermark_delay: None,
            watermark_idle: None,
            resumed: CatalogVersion(2),
            holds_errors: false,
            has_expiry: false,
            history: None,
        };
        ledger.tables.insert(table, Table::new(rules));
        ledger.recent.push_back(Sealed { catalog: ledger.epochs[1].catalog, ..Sealed::default() });
        for is_first_stop in [true, false] {
            let (mut stops, mut members) = (Stops::default(), Members::clone(ledger.default_replica().members));
            stops.add(&Culprit::Table(table), ("out_of_memory", ""));
            stops.tables.apply(&mut members, &ledger.default_replica());
            assert_eq!(ledger.is_resuming(&members.stopped_tables[0]), is_first_stop);
            ledger.default_mut().members = members.into();
        }
    }

    fn working_for(views: &[u32], is_explosion: bool) -> Vitals {
        let culprit = Culprit::Views(views.iter().copied().map(ViewId).collect());
        Vitals { occupation: Some(Occupation { culprit, is_explosion }), ..Vitals::default() }
    }

    /// The heartbeat at which the epoch after `computed` is begun again, if any within a minute. There are five in a second.
    /// The worker suspects this view throughout.
    fn begun_again_at(ledger: &Ledger, computed: u64, suspect: u32, at: impl Fn(u32) -> Vitals) -> Option<u32> {
        let (began, ledger, peer) = (Instant::now(), ledger.default_replica(), Peer::Accepted(1));
        let (mut warden, mut roster) = (Warden::default(), Roster::new(Duration::from_secs(60), began));
        let culprit = Culprit::Views(vec![ViewId(suspect)]);
        let suspect = Some(Suspect { epoch: Epoch(1), culprit, evidence: Evidence::Growing });
        roster.hello(
            began,
            peer.clone(),
            ledger.members.workers[0].clone(),
            Progress { suspect, ..Progress::default() },
        );
        (0..300).find(|beat| {
            let stall = Stall {
                length: Duration::from_millis(200) * *beat,
                catalog: ledger.catalog_after(Epoch(computed)),
                ..Stall::default()
            };
            roster.heartbeat(began + stall.length, &peer, at(*beat));
            !warden.review(began + stall.length, &roster, &ledger, stall).is_empty()
        })
    }

    #[test]
    fn drop_restarts_slow_epoch_only_if_the_time_goes_into_what_was_dropped() {
        let ledger = with_dropped_view();
        for suspect in [1, 2] {
            assert_eq!(begun_again_at(&ledger, 0, suspect, |_| working_for(&[1], false)), None);
            assert_eq!(begun_again_at(&ledger, 0, suspect, |_| working_for(&[1, 2], false)), None);
            assert_eq!(begun_again_at(&ledger, 0, suspect, |beat| working_for(&[1 + beat % 3 / 2], false)), None);
            assert_eq!(begun_again_at(&ledger, 0, suspect, |_| working_for(&[2], false)), Some(6));
            assert_eq!(begun_again_at(&ledger, 0, suspect, |_| working_for(&[1, 2], true)), Some(6));
            assert_eq!(begun_again_at(&ledger, 0, suspect, |beat| working_for(&[1 + beat / 200], false)), Some(204));
            assert_eq!(begun_again_at(&ledger, 0, suspect, |_| Vitals::default()), (suspect == 2).then_some(6));
        }
    }

    #[test]
    fn drop_in_replay_stops_sharer_never_since_the_replay_first_gets_to_the_newest_views() {
        let mut ledger = with_dropped_view();
        let Some(ReplicaRecord::Reached(reached)) = ledger.default_replica().note_reached(Epoch(2)) else { panic!() };
        ledger.default_mut().reached = reached;
        assert_eq!(ledger.default_replica().note_reached(Epoch(1)), None);
        assert_eq!(begun_again_at(&ledger, 0, 2, |_| working_for(&[2], false)), None);
        assert_eq!(begun_again_at(&ledger, 1, 2, |_| working_for(&[2], false)), Some(6));
        let damaged = |_| Vitals { problem: Some("an object is damaged".to_owned()), ..Vitals::default() };
        assert_eq!(begun_again_at(&ledger, 0, 1, damaged), Some(51), "a DROP still frees a replay that can't end");
    }

    #[test]
    fn a_dropped_table_sends_a_stuck_team_back_only_if_its_input_may_be_in_the_way() {
        // Each of these epochs has a batch for a table with its number, which has been dropped.
        let stopped_tables = |epochs: &[u32], furthest| {
            let (now, mut ledger) = (Instant::now(), with_dropped_view());
            ledger.default_mut().dropped.clear();
            for number in 3..=30 {
                let (epoch, table, operation) = (Epoch(number.into()), TableId(number), Operation::Insert);
                let object = ObjectKey { kind: Kind::Segment, born: epoch, nonce: 0 };
                let slice = Slice::new(Extent { object, offset: 0, len: 1 }, 1, 0);
                let input = Input { table, operation, slice, position: 0, watermark: None, replayed: None };
                let inputs = Vec::from_iter(epochs.contains(&number).then_some(input));
                ledger.epochs.push_back(Work { epoch, inputs, ..Work::default() }.into());
            }
            ledger.recent.push_back(Sealed { epoch: Epoch(30), ..Sealed::default() });
            let mut warden = Warden { fatal_generations: [1, 2].map(Generation).into(), ..Warden::default() };
            let stall = Stall { length: 2 * STUCK_AFTER, epoch: Epoch(4), furthest, ..Stall::default() };
            let stops = warden.review(now, &Roster::new(STUCK_AFTER, now), &ledger.default_replica(), stall);
            Vec::from_iter(stops.tables.stopped.keys().map(|table| table.0))
        };
        assert_eq!(stopped_tables(&[11, 30], Epoch(3)), [0; 0]);
        for in_the_way in [3, 4, 10] {
            assert_eq!(stopped_tables(&[in_the_way, 30], Epoch(3)), [in_the_way, 30]);
        }
        assert_eq!(stopped_tables(&[20], Epoch(19)), [20], "a replay is going to get there again");
    }

    #[test]
    fn a_view_that_is_merely_slow_gets_no_dropped_view_stopped() {
        let (name, views) = (TeamId::default(), [ViewId(1)].into_iter().collect());
        let rules = TeamRules {
            name,
            settings: Default::default(),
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
        };
        let ledger = Ledger { team_rules: vec![rules], ..Ledger::default() };
        let calls_for_stops = |view, evidence| {
            let suspect = Suspect { epoch: Epoch(1), culprit: Culprit::Views(vec![ViewId(view)]), evidence };
            names_dropped(&suspect, &ledger.default_replica())
        };
        assert!(!calls_for_stops(1, Evidence::Running) && !calls_for_stops(1, Evidence::Growing));
        assert!(calls_for_stops(2, Evidence::Running) && calls_for_stops(2, Evidence::Growing));
    }

    #[test]
    fn deaths_stop_a_view_that_is_growing_far_sooner_than_one_that_is_only_slow() {
        let ledger = Ledger::default();
        let deaths_until_stop = |evidence| {
            let suspect = Suspect { epoch: Epoch(1), culprit: Culprit::Views(vec![ViewId(1)]), evidence };
            (1..100).find(|deaths| {
                let deaths = vec![(Generation(0), suspect.clone()); *deaths];
                Warden { deaths, ..Warden::default() }.killers(&ledger.default_replica()).count() > 0
            })
        };
        assert_eq!([Evidence::Growing, Evidence::Running].map(deaths_until_stop), [Some(3), Some(12)]);
    }

    #[test]
    fn a_view_that_keeps_a_worker_full_is_stopped_although_the_figures_waver() {
        assert_eq!(stopped_at(|second| (second, false, 1000)), Some(11));
        assert_eq!(stopped_at(|second| (second, false, 1000 - second % 2 * 50)), Some(12));
    }

    #[test]
    fn no_view_is_stopped_while_a_large_epoch_drains_or_the_store_takes_no_checkpoint() {
        assert_eq!(stopped_at(|second| (second, false, 1000 - 3 * second)), None);
        assert_eq!(stopped_at(|second| (second.min(2), false, 1000)), None);
    }

    #[test]
    fn slow_flush_stops_view_never_since_its_relief_is_waited_for() {
        let checkpoint = |second: u64| second.saturating_sub(20).min(3);
        assert_eq!(stopped_at(|second| (checkpoint(second), false, 1000 - 3 * second.saturating_sub(24))), None);
    }

    #[test]
    fn an_epoch_that_grows_after_the_worker_is_full_may_drain_too() {
        assert_eq!(stopped_at(|second| (second, false, if second < 8 { 100 } else { 1000 - 3 * second })), None);
    }

    #[test]
    fn a_replan_that_has_ended_is_not_stopped() {
        let (mut ledger, version) = (Ledger::default(), freshet_protocol::CatalogVersion(1));
        for (epoch, last, stopped) in
            [(1, false, ViewId::of_replan(version)), (2, true, ViewId::of_ended_replan(version))]
        {
            let (epoch, step) = (
                Epoch(epoch),
                BuildStep { version, inputs: Vec::new(), vnodes: 0..0, scanned_rows: 0, restores: None, last },
            );
            ledger.epochs.push_back(Work { epoch, ..Work::default() }.into());
            ledger.recent.push_back(Sealed { epoch, ..ledger.sealed() });
            ledger.steps.entry(epoch).or_default().insert(TeamId::default(), step);
            let mut stops = Stops::default();
            stops.add(&Culprit::Views(vec![ViewId::of_replan(version)]), OUT_OF_MEMORY);
            spare_ended_replans(&ledger.default_replica(), &mut stops);
            assert_eq!(stops.views[0].view, stopped);
        }
    }

    #[test]
    fn a_cancelled_replan_gets_time_to_give_its_disk_back() {
        assert_eq!(stopped_at(|second| (second, second < 15, 1000)), Some(26));
    }
}
