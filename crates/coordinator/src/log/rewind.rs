//! Sets a cluster's time back, by making a store in which the epochs since a [pin](super::leaps) have the right times.
//!
//! The new ledger has the pin's checkpoints, and every later epoch with its number, its batches and its catalog. Its workers
//! replay those as after a crash, so no operator has to know that time can be wrong.
//!
//! No state that was saved after the leap is used. A team whose plans count on such state, or on a stop that came after
//! the leap, keeps its tables and has its views stopped. `RESUME` makes those whole, as after any stop.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use freshet_protocol::gateway::TableRules;
use freshet_protocol::results::Failure;
use freshet_protocol::stop::DROPPED;
use freshet_protocol::team::{Replica, Twin};
use freshet_protocol::work::Work;
use freshet_protocol::{Leap, TableId, TeamId, Timestamp, ViewId};
use freshet_store::Found;
use tokio::time::sleep;

use super::backup::{log_of, usual_config};
use super::{
    BackupError, Copied, Entry, Imported, Ledger, Log, Members, PATIENCE, Record, ReplicaRecord, Seal, restore_found,
    unless_failing,
};

/// The code of the views that must be resumed after the time has been set.
const TIME_WAS_SET: &str = "time_was_set";
/// A cluster whose time is ahead does not rest, so its log grows several times in this long.
const SILENCE: Duration = Duration::from_secs(2);
const TICK: Duration = Duration::from_micros(1);

/// What [`set_time`] has done.
#[derive(Clone, Copy, Debug)]
pub struct Rewound {
    pub copied: Copied,
    /// How far the newest epoch's time has gone back.
    pub by: Duration,
    /// Whether some views wait for a `RESUME` because of it.
    pub has_stopped_views: bool,
}

/// Makes `to` the store of a new cluster that has every batch of the stopped one at `from`, and whose time is `now`.
pub async fn set_time(from: &str, to: &str, now: Timestamp) -> Result<Rewound, BackupError> {
    let found = Found::unless_failing_for(from, PATIENCE).await?;
    let log = log_of(&usual_config(), &found.store);
    let plan = async {
        let newest = log.load().await?;
        sleep(SILENCE).await;
        if newest.next_entry == 0 {
            return Err(BackupError::NothingToCopy);
        } else if !log.is_vacant(newest.position()).await {
            return Err(BackupError::Running(from.to_owned()));
        }
        Ok((rewind(&log, &newest, now).await?, newest))
    };
    let (ledger, newest) = unless_failing(&[&found], plan).await?;
    let by = newest.sealed().time.since(ledger.sealed().time);
    let has_stopped_views = ledger.replicas().flat_map(|it| &it.members.stopped).any(|stop| stop.code == TIME_WAS_SET);
    let imported = Imported { ledger, rewritten: found.store.clone(), rewritten_keys: BTreeSet::new() };
    let copied = restore_found(&found, Some(&imported), to, now, async |_, _| Ok(())).await?;
    if !unless_failing(&[&found], async { Ok::<_, BackupError>(log.is_vacant(newest.position()).await) }).await? {
        return Err(BackupError::WentOn { from: from.to_owned(), to: to.to_owned() });
    }
    Ok(Rewound { copied, by, has_stopped_views })
}

/// The `newest` ledger as it would be had its time never got ahead of `now`, and had no checkpoint been written since.
pub(super) async fn rewind(log: &Log, newest: &Ledger, now: Timestamp) -> Result<Ledger, BackupError> {
    let sealed = newest.sealed().time;
    if sealed < now || sealed.agrees_with(now) {
        return Err(BackupError::NotAhead);
    }
    let oldest = newest.oldest_pin_before(now).ok_or(BackupError::Unpinned(sealed.since(now)))?;
    let entries = log.entries(oldest.entry..newest.next_entry).await?;
    let times = right_times(&entries, now);
    let since = |entry: u64| &entries[(entry - oldest.entry) as usize..];
    // The newest pin whose own time was still right leaves the least to replay.
    let pin = newest.pins.iter().rfind(|pin| {
        let after = seals(since(pin.entry)).next().map(|leap| times[&leap.work.time]);
        after.is_some_and(|after| pin.before < after || pin.before < now && pin.before.agrees_with(after))
    });
    let (pin, mut replay) = (pin.unwrap_or(oldest), Replay { times, ..Replay::default() });
    replay.begin(log.load_pinned(pin).await?, since(pin.entry));
    for entry in since(pin.entry) {
        entry.records.iter().for_each(|record| replay.follow(entry, record));
    }
    if replay.has_split_after_alteration {
        return Err(BackupError::Unreplayable);
    }
    let mut ledger = replay.finish(newest);
    assert_eq!(
        (ledger.sealed().epoch, ledger.ingested_rows, &ledger.producers),
        (newest.sealed().epoch, newest.ingested_rows, &newest.producers),
        "setting the time keeps every batch"
    );
    ledger.pins.clear();
    Ok(ledger)
}

fn is_keyed(rules: &TableRules) -> bool {
    rules.retention == Some(Duration::ZERO)
}

fn seals(entries: &[Entry]) -> impl DoubleEndedIterator<Item = &Seal> {
    entries.iter().flat_map(|entry| &entry.records).filter_map(|record| match record {
        Record::Seal(seal) => Some(seal),
        _ => None,
    })
}

/// For each epoch's time, the latest that it can really have been.
///
/// Once the clocks are right again, each epoch says how far it is ahead. An earlier one is taken to be as far ahead as the
/// next that says so, and the newest ends at `now`.
fn right_times(entries: &[Entry], now: Timestamp) -> BTreeMap<Timestamp, Timestamp> {
    let (mut times, mut ahead_by, mut next) = (BTreeMap::new(), None, now + TICK);
    for seal in seals(entries).rev() {
        let known = Some(seal.ahead_by).filter(|it| !it.is_zero()).or(ahead_by);
        let error = *ahead_by.insert(known.unwrap_or(seal.work.time.since(now)));
        next = (seal.work.time - error).min(next - TICK);
        times.insert(seal.work.time, next);
    }
    times
}

#[derive(Default)]
struct Replay {
    ledger: Ledger,
    /// The new time of each epoch since the pin, by its old one.
    times: BTreeMap<Timestamp, Timestamp>,
    /// The new watermarks of the inputs in which fewer rows may be late now, by their epochs' old times.
    rejudged: BTreeMap<(Timestamp, TableId), Option<Timestamp>>,
    /// All that any catalog since the pin's checkpoints has.
    views: BTreeMap<TeamId, BTreeSet<ViewId>>,
    tables: BTreeSet<TableId>,
    /// The teams whose views are stopped.
    halted: BTreeSet<TeamId>,
    /// Whether a keyed table has been altered since those checkpoints.
    has_altered: bool,
    /// A team that was split off after that would apply the table's earlier batches under the later rules.
    has_split_after_alteration: bool,
}

impl Replay {
    fn begin(&mut self, mut pinned: Ledger, later: &[Entry]) {
        pinned.replicas.0.retain(|replica, _| replica.twin == Twin::A);
        for (id, replica) in &mut pinned.replicas.0 {
            replica.partial = None;
            self.views.entry(id.team.clone()).or_default().extend(replica.dropped.iter().map(|(_, view)| *view));
        }
        for rules in pinned.team_rules.iter().chain(seals(later).flat_map(|seal| seal.teams.iter().flatten())) {
            self.views.entry(rules.name.clone()).or_default().extend(rules.views.iter());
        }
        self.tables.extend(pinned.epochs.iter().flat_map(|work| &work.inputs).map(|input| input.table));
        let saved = pinned.replicas().map(|replica| replica.checkpoint.catalog.version).min();
        self.has_altered = pinned.tables.values().any(|it| is_keyed(&it.rules) && Some(it.rules.altered) > saved);
        self.ledger = pinned;
    }

    fn follow(&mut self, entry: &Entry, record: &Record) {
        match record {
            Record::Seal(seal) => self.seal(entry, seal),
            Record::Replica(id, own) if id.twin == Twin::A => match own {
                ReplicaRecord::Opened(_) | ReplicaRecord::Reopened(..) if self.ledger.is_open(id) => {
                    self.halt(&id.team)
                }
                ReplicaRecord::Opened(_) | ReplicaRecord::Closed => self.apply(entry, record.clone()),
                ReplicaRecord::Forked(generation, _) => {
                    self.apply(entry, record.clone());
                    if self.halted.contains(&id.team) {
                        self.halt(&id.team.fork(*generation));
                    }
                }
                ReplicaRecord::Members(members) if self.has_new_stop(id, members) => self.halt(&id.team),
                ReplicaRecord::Members(_)
                | ReplicaRecord::Reopened(..)
                | ReplicaRecord::Checkpoint(_)
                | ReplicaRecord::Rebalanced(_)
                | ReplicaRecord::Reached(_)
                | ReplicaRecord::Rewound
                | ReplicaRecord::Lent
                | ReplicaRecord::Twinned => {}
            },
            Record::Skipped(_) | Record::Disowned(_) => self.apply(entry, record.clone()),
            Record::Replica(..)
            | Record::Paged(_)
            | Record::Merged(_)
            | Record::Yielding(_)
            | Record::Interrupted
            | Record::SlowStore(_)
            | Record::Unpinned
            | Record::Drain(_)
            | Record::Abandoned(_) => {}
        }
    }

    fn apply(&mut self, entry: &Entry, record: Record) {
        let Entry { term, nonce, follows, .. } = *entry;
        self.ledger.apply(&Entry { term, leader: entry.leader.clone(), nonce, follows, records: vec![record] });
    }

    fn has_new_stop(&self, id: &Replica, members: &Members) -> bool {
        let own = self.ledger.replica(id).members;
        let is_new = |stop: &Failure| !stop.is_elsewhere() && stop.code != DROPPED && !own.has_stopped(stop.view);
        members.stopped.iter().any(is_new) || members.stopped_tables.iter().any(|it| !own.stopped_tables.contains(it))
    }

    fn seal(&mut self, entry: &Entry, old: &Seal) {
        let mut seal = Seal { work: Arc::new(self.redated(old)), ahead_by: Duration::ZERO, ..old.clone() };
        seal.newest.iter_mut().for_each(|(_, newest)| *newest = seal.work.time.min(*newest));
        if seal.work.inputs != old.work.inputs {
            (seal.late, seal.late_batches) = Default::default();
        }
        let mut halting = self.redate_builds(&mut seal);
        let mut splits = Vec::new();
        for rules in old.teams.iter().flatten() {
            if self.ledger.revives_stop(rules) {
                halting.push(rules.name.clone());
            } else if !rules.name.is_first() && !self.ledger.is_open(&Replica::of(&rules.name)) {
                // It takes its views' state from a checkpoint that must be of the catalog just before its own.
                if !self.ledger.can_take_views(&rules.name) || self.halted.contains(&rules.name.first_of_pool()) {
                    splits.push(rules.name.clone());
                }
            }
        }
        self.has_split_after_alteration |= self.has_altered && !splits.is_empty();
        self.has_altered |= old.tables.iter().flatten().filter(|rules| is_keyed(rules)).any(|new| {
            let old = self.ledger.tables.get(&new.id).map(|table| table.rules);
            old.is_some_and(|old| (old.altered, old.history) != (new.altered, new.history))
        });
        self.tables.extend(seal.work.inputs.iter().map(|input| input.table));
        let (saved, keep) = (self.ledger.saved_views(), self.ledger.keep.clone());
        self.apply(entry, Record::Seal(seal));
        for team in &splits {
            // It runs all the epochs before under this catalog, which may have lost some of their tables.
            let dropped = self.tables.iter().filter(|table| !self.ledger.tables.contains_key(table));
            let replica = self.ledger.replicas.0.get_mut(&Replica::of(team)).expect("the catalog has opened it");
            replica.ignored.entry(old.work.catalog.version).or_default().extend(dropped);
        }
        if !halting.is_empty() || !splits.is_empty() {
            // The ledger has taken these teams' checkpoints to hold their views, which they may never have done. What it
            // keeps must follow from the seal and the stops together.
            halting.iter().chain(&splits).for_each(|team| self.stop_views(team));
            self.ledger.keep = keep;
            self.ledger.keep_unsaved_views(&saved);
        }
    }

    /// An epoch with its right time, and all that follows from that.
    fn redated(&mut self, old: &Seal) -> Work {
        let last = self.ledger.sealed().time;
        let time = self.times[&old.work.time].max(last + TICK);
        self.times.insert(old.work.time, time);
        let length = if old.leap().is_zero() { Duration::ZERO } else { time.since(last) };
        // The log knows only that the other rows were not behind the old watermarks, so none may be ahead of those.
        for (id, table) in &mut self.ledger.tables {
            let was = old.work.watermarks.iter().find(|(table, _)| table == id).map(|(_, watermark)| *watermark);
            table.watermark = table.watermark.min(was);
        }
        let mut inputs = old.work.inputs.clone();
        for input in inputs.iter_mut().filter(|input| input.watermark.is_some()) {
            let watermark = self.ledger.tables.get(&input.table).and_then(|table| table.watermark);
            if std::mem::replace(&mut input.watermark, watermark) != watermark {
                self.rejudged.insert((old.work.time, input.table), watermark);
            }
        }
        Work {
            time,
            leaps: self.ledger.leaps_with(Leap { to: time, length }),
            watermarks: self.ledger.tables.iter().filter_map(|(&id, table)| Some((id, table.watermark?))).collect(),
            kept_versions: self.ledger.kept_versions(),
            inputs,
            ..Work::clone(&old.work)
        }
    }

    /// Gives the teams whose builds count on what was computed with the wrong time. Those are fed nothing.
    fn redate_builds(&self, seal: &mut Seal) -> Vec<TeamId> {
        let (right, mut spoiled) = (|time| self.times.get(&time).copied().unwrap_or(time), Vec::new());
        for (team, (step, build)) in &mut seal.builds {
            let mut is_spoiled = step.restores.is_some() || !build.resumed_input.0.is_empty();
            for input in &mut step.inputs {
                let Some(replayed) = &mut input.replayed else { continue };
                if let Some(watermark) = input.watermark.and(self.rejudged.get(&(replayed.sealed, input.table))) {
                    // A part of a bundle may stand for several epochs, whose watermarks differ now.
                    is_spoiled |= input.slice.bundled.is_some();
                    input.watermark = *watermark;
                }
                replayed.sealed = right(replayed.sealed);
            }
            build.time = right(build.time);
            if is_spoiled {
                step.read_nothing();
                (build.restoring, build.resumed_input) = Default::default();
                spoiled.push(team.clone());
            }
        }
        spoiled
    }

    /// Stops the team's views, and keeps its checkpoint for those that it holds.
    fn halt(&mut self, team: &TeamId) {
        let saved = self.ledger.saved_views();
        self.stop_views(team);
        self.ledger.keep_unsaved_views(&saved);
    }

    /// Stops every view that the team has or will have, from its checkpoint on.
    fn stop_views(&mut self, team: &TeamId) {
        let Some(replica) = self.ledger.replicas.0.get_mut(&Replica::of(team)) else { return };
        self.halted.insert(team.clone());
        let members = Arc::make_mut(&mut replica.members);
        let mut stops = BTreeMap::from_iter(members.stopped.drain(..).map(|stop| (stop.view, stop)));
        for &view in self.views.get(team).into_iter().flatten() {
            let why = "the view was stopped, because its state depended on what was computed with a wrong time";
            stops.insert(view, Failure::stopped(view, TIME_WAS_SET, why));
        }
        members.stopped = stops.into_values().collect();
        members.stopped_since = members.stopped_since.of_tables(&members.stopped_tables);
    }

    fn finish(mut self, newest: &Ledger) -> Ledger {
        // A fork sheds some stops when it is adopted.
        self.halted.clone().iter().for_each(|team| self.halt(team));
        // The catalogs name forks by their generations, and kept checkpoints by their ids.
        self.ledger.generation = newest.generation;
        self.ledger.keep.skip_ids_of(&newest.keep);
        for (id, replica) in self.ledger.replicas.0.iter_mut().filter(|(id, _)| self.halted.contains(&id.team)) {
            let is_gone = |view| newest.rules_of(&id.team).is_none_or(|rules| !rules.views.contains(view));
            let stops = Arc::make_mut(&mut replica.members).stopped.iter_mut();
            for stop in stops.filter(|stop| stop.code == TIME_WAS_SET && is_gone(stop.view)) {
                *stop = Failure::dropped(stop.view);
            }
        }
        self.ledger
    }
}
