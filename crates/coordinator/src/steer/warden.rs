//! Decides which views and tables must be stopped so that the others can go on.
//!
//! There are four ways to be stopped:
//! 1. A worker halts, and names the culprit.
//! 2. Workers keep dying while they report the same suspect. This finds what the kernel kills them for.
//! 3. Something has been dropped, and an older epoch, which still has it, is stuck.
//! 4. A view keeps a worker's memory or disk full.
//!
//! A stop lasts until somebody resumes the view, so a shortage of memory just after workers were lost is first put down to
//! that. But it is excused for long only where results stay fresh meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use freshet_protocol::control::Fault;
use freshet_protocol::results::Failure;
use freshet_protocol::stop::{Culprit, Evidence, StoppedTable, Suspect};
use freshet_protocol::{Generation, TableId, ViewId};
use tokio::time::Instant;

use super::{Known, Roster};
use crate::log::{Members, PoolLedger};

/// Batches are withheld from a worker that has used this share of its memory budget.
const MEMORY_SHARE_MAX: f64 = 0.9;
/// If it stays there for this long, the views that it names as hogs are stopped.
const MEMORY_PATIENCE: Duration = Duration::from_secs(10);
/// But for this long after a loss of workers it counts as overload.
const SHORT_HANDED_FOR: Duration = Duration::from_secs(60);
/// After losing half of the workers or more, ignore out-of-memory faults for this long, in case they restart.
/// Keep it short: every view is stalled until the epoch fits or the offending view is stopped.
const RESTART_WAIT_MAX: Duration = Duration::from_secs(4);
/// A suspect is stopped once workers have died of it in this many generations, with no checkpoint past its epoch. Workers
/// also die by chance, and more often during long work than during much allocation.
const DEATHS_WHILE_GROWING: usize = 3;
const DEATHS_WHILE_RUNNING: usize = 5;
/// What has been dropped is stopped in older epochs too, once no epoch has finished for this long.
const STUCK_AFTER: Duration = Duration::from_secs(1);

/// The interface's error code, and a message that follows "was stopped:".
type Reason = (&'static str, &'static str);

const OUT_OF_MEMORY: Reason = ("out_of_memory", "an epoch's input to it did not fit in a worker's memory");
const KILLS_WORKERS: Reason =
    ("worker_died", "workers kept dying while they computed it, most likely for lack of memory");
const BUG: Reason = ("internal_error", "its input met a bug, which a worker has logged");
const DROPPED: Reason = (freshet_protocol::stop::DROPPED, "it was dropped");

impl Known {
    pub fn is_short_of_memory(&self) -> bool {
        self.vitals.is_cache_full
            || self.vitals.resident_bytes as f64 > self.identity.memory_budget as f64 * MEMORY_SHARE_MAX
    }
}

/// What the next generation is to do without.
#[derive(Default)]
pub struct Stops {
    pub views: Vec<Failure>,
    pub tables: TableChanges,
}

/// The tables to stop, and those that have caught up after `RESUME` and are to run again.
#[derive(Default)]
pub struct TableChanges {
    stopped: BTreeMap<TableId, Reason>,
    resumed: BTreeSet<TableId>,
}

impl Stops {
    pub fn is_empty(&self) -> bool {
        self.views.is_empty() && self.tables.stopped.is_empty() && self.tables.resumed.is_empty()
    }

    fn add(&mut self, culprit: &Culprit, reason: Reason) {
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
    pub fn apply(self, members: &mut Members, ledger: &PoolLedger) {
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
            members.stopped_tables.push(StoppedTable { table, code, message, generation, version, resumed: None });
        }
    }
}

#[derive(Default)]
pub struct Warden {
    /// How many members there were before the last loss, and when that was.
    before_loss: Option<(usize, Instant)>,
    short_of_memory_since: Option<(Generation, Instant)>,
    /// What the members that died were busy with, once for each generation and culprit.
    deaths: Vec<(Generation, Suspect)>,
    /// The generations in which a member has died, since an epoch last finished.
    fatal_generations: BTreeSet<Generation>,
}

impl Warden {
    pub fn note_loss(&mut self, now: Instant, members_before: usize) {
        self.before_loss = Some((members_before, now));
    }

    /// Whether a member of this generation has died while it reported a suspect.
    pub fn has_suspect_in(&self, generation: Generation) -> bool {
        self.deaths.iter().any(|(died_in, _)| *died_in == generation)
    }

    /// What this generation can't go on with. `standstill` is for how long no epoch has finished although one was waiting.
    pub fn review(&mut self, now: Instant, roster: &Roster, ledger: &PoolLedger, standstill: Duration) -> Stops {
        let (members, mut stops) = (ledger.members, Stops::default());
        self.note_deaths(roster, ledger, standstill);
        // During a build the culprit is most likely a new view, with which nothing is lost.
        let is_short_handed = !ledger.is_building() && self.had(now, 2 * members.workers.len(), RESTART_WAIT_MAX);
        let reports = roster.progress(members).flatten().chain(roster.last_words(members));
        for fault in reports.filter_map(|progress| progress.fault.as_ref()) {
            match fault {
                Fault::OutOfMemory(culprit) if !is_short_handed || self.deaths_of(culprit).count() > 0 => {
                    stops.add(culprit, OUT_OF_MEMORY);
                }
                Fault::Broken(failures) => stops.views.extend_from_slice(failures),
                Fault::BrokenTable(table) => stops.add(&Culprit::Table(*table), BUG),
                _ => {}
            }
        }
        if stops.is_empty() {
            for culprit in self.killers(members.generation) {
                stops.add(culprit, KILLS_WORKERS);
            }
        }
        let has_suspect = || roster.progress(members).flatten().any(|progress| progress.suspect.is_some());
        if standstill > STUCK_AFTER && (has_suspect() || self.fatal_generations.len() > 1) {
            stop_dropped(ledger, &mut stops);
        }
        stops.add(&Culprit::Views(self.hogs(now, roster, members)), OUT_OF_MEMORY);
        let caught_up = |stop: &&StoppedTable| ledger.is_resuming(stop) && ledger.state.held.is_caught_up(stop.table);
        stops.tables.resumed.extend(members.stopped_tables.iter().filter(caught_up).map(|stop| stop.table));
        stops
    }

    fn note_deaths(&mut self, roster: &Roster, ledger: &PoolLedger, standstill: Duration) {
        let generation = ledger.members.generation;
        self.deaths.retain(|(_, suspect)| suspect.epoch > ledger.checkpoint.epoch);
        if standstill < STUCK_AFTER / 4 {
            self.fatal_generations.clear();
        }
        for progress in roster.last_words(ledger.members) {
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
    fn killers(&self, generation: Generation) -> impl Iterator<Item = &Culprit> {
        let suspects = self.deaths.iter().filter(move |(died_in, _)| *died_in == generation);
        suspects.map(|(_, suspect)| &suspect.culprit).filter(|culprit| {
            let growing = self.deaths_of(culprit).filter(|(_, suspect)| suspect.evidence == Evidence::Growing);
            growing.count() >= DEATHS_WHILE_GROWING || self.deaths_of(culprit).count() >= DEATHS_WHILE_RUNNING
        })
    }

    /// Whether there were this many members until a loss within that time.
    fn had(&self, now: Instant, members: usize, within: Duration) -> bool {
        self.before_loss.is_some_and(|(before, lost)| before >= members && now - lost < within)
    }

    /// The views that keep a worker at its budget, and so keep the ingestion of their tables shut.
    fn hogs(&mut self, now: Instant, roster: &Roster, members: &Members) -> Vec<ViewId> {
        let short = members.workers.iter().filter_map(|worker| roster.process(worker));
        let short: Vec<&Known> = short.filter(|known| known.is_short_of_memory()).collect();
        let is_to_blame = !short.is_empty() && !self.had(now, members.workers.len() + 1, SHORT_HANDED_FOR);
        self.short_of_memory_since.take_if(|(generation, _)| !is_to_blame || *generation != members.generation);
        if !is_to_blame
            || now - self.short_of_memory_since.get_or_insert((members.generation, now)).1 <= MEMORY_PATIENCE
        {
            return Vec::new();
        }
        let running =
            |known: &Known| known.vitals.hogs.iter().copied().filter(|it| !members.has_stopped(*it)).collect();
        short.into_iter().map(running).find(|hogs: &Vec<ViewId>| !hogs.is_empty()).unwrap_or_default()
    }
}

/// Adds the views and tables that have been dropped, but that a replay from the checkpoint would still compute.
fn stop_dropped(ledger: &PoolLedger, stops: &mut Stops) {
    let views = ledger.state.dropped.iter().map(|(_, view)| *view).filter(|view| !ledger.members.has_stopped(*view));
    stops.add(&Culprit::Views(views.collect()), DROPPED);
    for work in ledger.epochs_after(ledger.checkpoint.epoch) {
        for input in work.inputs.iter().filter(|input| !ledger.tables.contains_key(&input.table)) {
            stops.add(&Culprit::Table(input.table), DROPPED);
        }
    }
}
