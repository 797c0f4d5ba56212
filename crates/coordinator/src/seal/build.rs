//! Feeds old data to new views, a step with each epoch, in steps small enough that the other views stay fresh.
//!
//! The steps are in the log like any other input, so a build survives a crash with no machinery of its own.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use freshet_protocol::gateway::{BuildChange, BuildChanges, TeamRules};
use freshet_protocol::kept::{Kept, Restore, Resumed};
use freshet_protocol::work::{BuildStep, Input, Replayed};
use freshet_protocol::{CatalogRef, Epoch, Extent, TableId, TeamId, Timestamp, VNODES, ViewId, Vnode};
use tokio::time::Instant;

use crate::log::{Build, Ledger, Page, PageRef, PastEpoch};

const FIRST_STEP_ROWS: u64 = 10_000;
const STEP_ROWS_MIN: u64 = 2_000;
/// A step also has this many rows for each worker. A smaller one would keep only a few of them busy, for just as long.
const STEP_ROWS_PER_WORKER_MIN: u64 = 250;
/// A build may scan only a small part of a team's state, so the size of that makes a step no smaller than this.
const STEP_VNODES_BY_BYTES_MIN: u64 = 64;
/// Steps grow until an epoch with one takes about this much longer than epochs did before the build. Measured against a fixed
/// time, they would stay at their least on a large cluster, where even an empty epoch is slow.
const STEP_TIME: Duration = Duration::from_millis(350);
/// Epochs that took longer than this before the build were waiting in a queue, and count as having taken this long.
const USUAL_LATENCY_MAX: Duration = Duration::from_millis(800);
/// Nothing tells how large a resumed view's state is, so a vnode of it counts as this many rows, and time sizes the steps.
const RESTORED_VNODE_ROWS: u64 = 500;
/// A worker reads its part of so many vnodes of a kept checkpoint at once, with the state of all other views in them.
const RESTORED_VNODES_MAX: u64 = 256;
/// Where all epochs are slow, a step still has so many for each worker. The longer the copy takes, the more input it must catch up on.
const RESTORED_VNODES_PER_WORKER_MIN: u64 = 8;
/// A step of a split or a merge also has this much of the lender's state for each worker, which takes it some milliseconds.
/// Otherwise a team whose epochs are slow for another reason would take minutes to copy a small state.
const LENT_BYTES_PER_WORKER_MIN: u64 = 2 << 20;

/// Whether a team computes a view that a team of another pool has for a sink of events. It must not end a build before
/// that one does, or it would show epochs that the sink can never get.
pub fn shows_events_of(rules: &[TeamRules], team: &TeamId, keeper: &TeamId) -> bool {
    let of = |team: &TeamId| rules.iter().find(|rules| rules.name == *team);
    let both = of(team).zip(of(keeper)).filter(|_| team.pool() != keeper.pool());
    both.is_some_and(|(own, keepers)| keepers.outlasting.iter().any(|view| own.views.contains(view)))
}

/// The builder of each team.
#[derive(Default)]
pub struct Builders(BTreeMap<TeamId, Builder>);

impl Builders {
    pub fn of(&mut self, team: &TeamId) -> &mut Builder {
        self.0.entry(team.clone()).or_default()
    }

    pub fn forget(&mut self, team: &TeamId) {
        self.0.remove(team);
    }

    pub fn is_short_of_memory(&self, team: &TeamId) -> bool {
        self.0.get(team).is_some_and(|builder| builder.short_of_memory)
    }

    /// For how long the team's running build has been fed nothing.
    pub fn standstill(&self, now: Instant, team: &TeamId) -> Duration {
        self.0.get(team).and_then(|builder| builder.fed).map_or(Duration::ZERO, |fed| now - fed)
    }

    /// A page that some build is waiting for.
    pub fn wanted_page(&self, ledger: &Ledger) -> Option<Extent> {
        ledger.builds.iter().find_map(|(team, build)| self.0.get(team)?.wanted_page(ledger, build))
    }

    pub fn page_read(&mut self, ledger: &Ledger, extent: Extent, page: Page) {
        let page = Arc::new(page);
        for (team, build) in &ledger.builds {
            if self.of(team).wanted_page(ledger, build) == Some(extent) {
                self.of(team).page = Some((extent, Arc::clone(&page)));
            }
        }
    }

    /// The builds that run in the first epoch of this catalog.
    pub fn change(
        &mut self,
        ledger: &Ledger,
        changes: &BuildChanges,
        catalog: CatalogRef,
        time: Timestamp,
    ) -> BTreeMap<TeamId, Build> {
        let mut builds = ledger.builds_with_forks();
        for (team, change) in &changes.by_team {
            match change {
                BuildChange::Keep => {}
                BuildChange::Cancel => _ = builds.remove(team),
                BuildChange::Reduce => _ = builds.entry(team.clone()).and_modify(|build| build.is_reduced = true),
                BuildChange::Start { replay, scan, resumed, .. } => {
                    let build = self.of(team).start(ledger, catalog, time, replay, scan, resumed);
                    builds.insert(team.clone(), Build { ends_with_others: changes.end_together, ..build });
                }
            }
        }
        builds
    }

    /// The size of all the state that a build copies from. Only that of running teams is known.
    fn lent_bytes(&self, ledger: &Ledger, build: &Build) -> Option<u64> {
        let size = |kept: &Kept| {
            let lender = self.0.get(&kept.lent_until.and(kept.state.as_ref())?.team)?;
            let (_, checkpoint) = ledger.keep.checkpoints().find(|(id, _)| *id == kept.id)?;
            (lender.state_bytes > 0).then_some(lender.state_bytes.max(checkpoint.essential_bytes))
        };
        ledger.keep.iter().filter(|kept| build.restoring.contains(&kept.id)).map(size).sum()
    }

    /// The next step of each build, and the build after it. The `rules` are those of the step's epoch: the ledger's know neither
    /// a view that it creates nor a fork that it adopts.
    pub fn steps(
        &mut self,
        now: Instant,
        ledger: &Ledger,
        builds: BTreeMap<TeamId, Build>,
        rules: &[TeamRules],
        may_feed: bool,
    ) -> BTreeMap<TeamId, (BuildStep, Build)> {
        let mut steps = BTreeMap::new();
        for (team, mut build) in builds {
            // A fork takes a copy of the build when it is adopted, and may need what the build keeps in the store.
            let may_feed = may_feed && !ledger.unadopted_forks().any(|fork| fork.id.team.parent() == team);
            self.of(&team).lent_bytes = self.lent_bytes(ledger, &build);
            let step = if may_feed { self.of(&team).step(now, ledger, &mut build) } else { build.empty_step() };
            let fed = self.of(&team).fed.get_or_insert(now);
            if step.reads_store() || !step.vnodes.is_empty() {
                *fed = now;
            }
            if step.restores.is_some() {
                // This epoch's input does not reach the build live, so it is fed as old input.
                build.since = ledger.sealed().epoch.next().next();
            }
            steps.insert(team, (step, build));
        }
        let unfinished = steps.iter().filter(|(_, (step, _))| !step.last);
        let unfinished = Vec::from_iter(unfinished.map(|(team, (step, _))| (team.clone(), step.version)));
        for (team, (step, build)) in &mut steps {
            let mut others = unfinished.iter().filter(|(_, version)| *version == build.version);
            step.last &= !others.any(|(other, _)| build.ends_with_others || shows_events_of(rules, team, other));
        }
        steps
    }
}

/// Paces the builds of one team.
#[derive(Default)]
pub struct Builder {
    step_rows: u64,
    /// The rows of the replayed tables when the last step was made.
    rows_at_last_step: Option<u64>,
    /// How many workers the team has.
    pub workers: u64,
    /// How long epochs took when no build was running.
    pub usual_latency: Duration,
    /// The last epoch that fed anything, until it has been computed.
    feeding: Option<(Epoch, Instant)>,
    /// The rows of the last step that was timed, and how long its epoch took.
    timed_step: Option<(u64, Duration)>,
    /// When a step last had anything, or else when this leader made the first.
    fed: Option<Instant>,
    /// The newest epoch whose step had any rows, until it has been computed.
    uncomputed: Option<Epoch>,
    /// The same until it is in a checkpoint.
    unsaved: Option<Epoch>,
    page: Option<(Extent, Arc<Page>)>,
    /// Whether one of the workers is near its memory budget.
    pub short_of_memory: bool,
    /// The most rows whose changes they have the memory for in one epoch.
    pub rows_that_fit: Option<u64>,
    /// The same in bytes.
    pub bytes_that_fit: Option<u64>,
    /// All the state of the team. The tables and views that a build scans are part of it.
    pub state_bytes: u64,
    /// As [`Builders::lent_bytes`].
    lent_bytes: Option<u64>,
}

/// How long a step without rows would take, by a line through the rows and times of two steps. `None` if their sizes are alike.
fn fixed_time(mut steps: [(u64, Duration); 2]) -> Option<Duration> {
    steps.sort_unstable();
    let [(few, of_few), (many, of_many)] = steps;
    let of_rows = || of_many.saturating_sub(of_few).mul_f64(few as f64 / (many - few) as f64);
    (2 * many > 3 * few).then(|| of_few.min(of_many).saturating_sub(of_rows()))
}

/// What a step still has room for.
struct Room {
    rows: u64,
    bytes: u64,
}

impl Room {
    fn is_used_up(&self) -> bool {
        self.rows == 0 || self.bytes == 0
    }
}

impl Build {
    /// A step that feeds nothing.
    pub fn empty_step(&self) -> BuildStep {
        BuildStep {
            version: self.version,
            inputs: Vec::new(),
            vnodes: self.next_vnode..self.next_vnode,
            scanned_rows: 0,
            restores: (!self.restoring.is_empty()).then(Vec::new),
            last: false,
        }
    }

    fn needs(&self, ledger: &Ledger, table: TableId, sealed: Timestamp) -> bool {
        self.retains(ledger, table, sealed)
            || self.resumed_input.includes(table, sealed) && ledger.tables.contains_key(&table)
    }

    /// Whether the views that are built from nothing cover this input.
    fn retains(&self, ledger: &Ledger, table: TableId, sealed: Timestamp) -> bool {
        self.replay.contains(&table)
            && ledger.tables.get(&table).is_some_and(|table| table.retains(sealed, self.time, &ledger.leaps))
    }

    /// The first page that has anything yet to be fed.
    fn next_page<'a>(&self, ledger: &'a Ledger) -> Option<&'a PageRef> {
        let mut ahead = ledger.pages.iter().filter(|page| self.cursor.0 < self.since && page.last >= self.cursor.0);
        ahead.find(|page| page.rows.iter().any(|(table, _)| self.needs(ledger, *table, page.time)))
    }

    /// Makes one input of a bundle's neighbours, unless some view may have to tell their epochs apart.
    fn join_neighbours(&self, ledger: &Ledger, inputs: &mut Vec<Input>) {
        let is_timeless = |input: &Input| {
            let table = ledger.tables.get(&input.table);
            table.is_some_and(|table| table.expired_at(self.time, &ledger.leaps).is_none())
                && input.replayed.is_some_and(|it| !self.resumed_input.includes(input.table, it.sealed))
        };
        inputs.sort_by_key(|input| input.slice.bundled.map(|_| input.table));
        inputs.dedup_by(|next, last| {
            let is_alike = last.watermark == next.watermark && is_timeless(last) && is_timeless(next);
            let both = last.slice.followed_by(&next.slice).filter(|_| is_alike);
            both.map(|both| last.slice = both).is_some()
        });
    }

    /// Moves inputs from one epoch into the step, and says whether there is room for more.
    fn feed(&mut self, ledger: &Ledger, past: &PastEpoch, step: &mut Vec<Input>, room: &mut Room) -> bool {
        let epoch = ledger.original_epoch(past.epoch);
        for input in past.inputs.iter().filter(|_| past.epoch < self.since) {
            if (past.epoch, input.position) < self.cursor || !self.needs(ledger, input.table, past.time) {
                continue;
            }
            if room.is_used_up() {
                return false;
            }
            let rows = u64::from(input.slice.rows);
            let is_retained = self.retains(ledger, input.table, past.time);
            if is_retained && !self.covers.iter().any(|(table, _)| *table == input.table) {
                self.covers.push((input.table, epoch));
            }
            step.push(Input { replayed: Some(Replayed { sealed: past.time, is_retained, epoch }), ..*input });
            (self.cursor, self.fed_rows) = ((past.epoch, input.position + rows), self.fed_rows + rows);
            room.rows = room.rows.saturating_sub(rows);
            room.bytes = room.bytes.saturating_sub(input.slice.bytes.into());
        }
        true
    }
}

impl Builder {
    pub fn start(
        &mut self,
        ledger: &Ledger,
        catalog: CatalogRef,
        time: Timestamp,
        replay: &[TableId],
        scan: &[TableId],
        resumed: &Resumed,
    ) -> Build {
        let Builder { short_of_memory, usual_latency, bytes_that_fit, state_bytes, .. } = *self;
        *self = Builder { short_of_memory, usual_latency, bytes_that_fit, state_bytes, ..Builder::default() };
        let rows = |tables: &[TableId]| tables.iter().filter_map(|id| ledger.tables.get(id)).map(|t| t.rows).sum();
        let scan_rows = rows(scan);
        let kept = ledger.keep.checkpoints().map(|(id, _)| id);
        Build {
            version: catalog.version,
            since: catalog.since,
            time,
            replay: replay.to_vec(),
            ends_with_others: false,
            is_reduced: false,
            cursor: (Epoch(0), 0),
            next_vnode: 0,
            scan_rows,
            total_rows: scan_rows + rows(replay),
            fed_rows: 0,
            covers: Vec::new(),
            restoring: kept.filter(|id| resumed.views.values().any(|wanted| wanted == id)).collect(),
            next_restored_vnode: 0,
            resumed_input: resumed.input.clone(),
        }
    }

    /// The page that the build is waiting for.
    fn wanted_page(&self, ledger: &Ledger, build: &Build) -> Option<Extent> {
        let extent = build.next_page(ledger)?.extent;
        self.page.as_ref().is_none_or(|(held, _)| *held != extent).then_some(extent)
    }

    pub fn note_checkpoint(&mut self, saved: Epoch) {
        self.unsaved.take_if(|epoch| *epoch <= saved);
    }

    /// Sizes the next step by how long the last one took.
    ///
    /// Where each step costs as much as all that has been built, as with `rank()`, smaller steps are no quicker and only make the
    /// build quadratic. So steps grow while most of their time is such a fixed cost.
    pub fn observe(&mut self, now: Instant, computed: Epoch) {
        self.uncomputed.take_if(|epoch| *epoch <= computed);
        if let Some((_, sealed)) = self.feeding.take_if(|(epoch, _)| *epoch <= computed) {
            let (rows, time) = (self.step_rows, now - sealed);
            let earlier = self.timed_step.replace((rows, time));
            // In a cluster that was overloaded before the build, the fixed cost is that of its queue.
            let fixed = earlier.filter(|_| self.usual_latency <= USUAL_LATENCY_MAX);
            let fixed = fixed.and_then(|earlier| fixed_time([earlier, (rows, time)]));
            let wanted = self.usual_latency.min(USUAL_LATENCY_MAX) + STEP_TIME;
            let factor = match fixed {
                Some(fixed) if fixed > wanted && 2 * fixed > time => 2.0,
                // Two steps of one size can't tell.
                None if rows <= self.least_rows() && time > wanted && self.usual_latency <= USUAL_LATENCY_MAX => 2.0,
                _ => wanted.div_duration_f64(time).clamp(0.5, 2.0),
            };
            self.step_rows = ((self.step_rows as f64 * factor) as u64).max(STEP_ROWS_MIN);
        }
    }

    fn least_rows(&self) -> u64 {
        STEP_ROWS_MIN.max(self.workers * STEP_ROWS_PER_WORKER_MIN)
    }

    /// Nothing is fed until the last step has been computed, nor to a worker that is short of memory.
    ///
    /// A replan that a team has stopped is fed no more, and never ends: its views would switch to operators without state.
    /// Any step may yet get it stopped, so a build ends only once all its rows have been computed. So may the replay of
    /// a step after a fault, which is why a replan waits for a checkpoint too.
    pub fn step(&mut self, now: Instant, ledger: &Ledger, build: &mut Build) -> BuildStep {
        if !build.restoring.is_empty() {
            return self.restoring_step(now, ledger, build);
        }
        let (first_vnode, mut inputs, mut scanned_rows, mut last) = (build.next_vnode, Vec::new(), 0, false);
        // Any other build is stopped only by a team that no longer runs it, such as a fork that has inherited its first steps.
        let is_stopped = build.ends_with_others
            && ledger.replicas().any(|team| team.members.has_stopped(ViewId::of_replan(build.version)));
        if self.feeding.is_none() && !self.short_of_memory && !is_stopped {
            if self.step_rows == 0 {
                self.step_rows = FIRST_STEP_ROWS;
                if build.fed_rows > 0 {
                    // An earlier leader has fed those, perhaps in the very last epoch.
                    self.uncomputed = Some(ledger.sealed().epoch);
                }
            }
            let rows: u64 =
                build.replay.iter().filter_map(|table| ledger.tables.get(table)).map(|table| table.rows).sum();
            let arrived = rows.saturating_sub(self.rows_at_last_step.replace(rows).unwrap_or(rows));
            // In a cluster that was overloaded before the build, all epochs are slow and the steps would stay at their least.
            // There a step is as large as what has arrived since the last, so that the build ends.
            if self.usual_latency > USUAL_LATENCY_MAX {
                self.step_rows = self.step_rows.max(arrived);
            }
            self.step_rows = self.step_rows.max(self.least_rows());
            self.step_rows = self.step_rows.min(self.rows_that_fit.unwrap_or(u64::MAX));
            let mut room = Room { rows: self.step_rows, bytes: self.bytes_that_fit.unwrap_or(u64::MAX) };
            // Keyed tables go first: a small one fed last would meet all the history that joins it in a single epoch.
            let by_rows = room.rows * VNODES as u64 / build.scan_rows.max(1);
            // The tables' rows say nothing of how wide they are, or of how many rows a view has made from them.
            let scan_bytes = if build.scan_rows == 0 { 0 } else { self.state_bytes };
            let by_bytes = room.bytes.saturating_mul(VNODES as u64) / scan_bytes.max(1);
            let vnodes = by_rows.min(by_bytes.max(STEP_VNODES_BY_BYTES_MIN)).clamp(1, VNODES as u64) as u16;
            build.next_vnode = (first_vnode + vnodes).min(VNODES as u16);
            scanned_rows = build.scan_rows * u64::from(build.next_vnode - first_vnode) / VNODES as u64;
            build.fed_rows += scanned_rows;
            room.rows =
                if usize::from(build.next_vnode) == VNODES { room.rows.saturating_sub(scanned_rows) } else { 0 };
            let is_all_fed =
                usize::from(build.next_vnode) == VNODES && self.feed_history(ledger, build, &mut inputs, &mut room);
            build.join_neighbours(ledger, &mut inputs);
            if scanned_rows > 0 || !inputs.is_empty() {
                self.uncomputed = Some(ledger.sealed().epoch.next());
            }
            self.unsaved = self.unsaved.max(self.uncomputed);
            last = is_all_fed && self.uncomputed.is_none() && (!build.ends_with_others || self.unsaved.is_none());
            // A step that was cut short by the end of a page says nothing about how large one may be.
            if room.is_used_up() {
                self.feeding = Some((ledger.sealed().epoch.next(), now));
            }
        }
        BuildStep {
            version: build.version,
            inputs,
            vnodes: first_vnode..build.next_vnode,
            scanned_rows,
            restores: None,
            last,
        }
    }

    /// Has the next vnodes of the resumed views copied from their kept checkpoints.
    fn restoring_step(&mut self, now: Instant, ledger: &Ledger, build: &mut Build) -> BuildStep {
        let step = build.empty_step();
        if self.feeding.is_some() || self.short_of_memory {
            return step;
        }
        let by_bytes = self.lent_bytes.and_then(|bytes| (LENT_BYTES_PER_WORKER_MIN * VNODES as u64).checked_div(bytes));
        let vnodes_per_worker = by_bytes.unwrap_or(0).max(RESTORED_VNODES_PER_WORKER_MIN);
        self.step_rows = self.step_rows.max(self.workers * vnodes_per_worker * RESTORED_VNODE_ROWS);
        self.step_rows = self.step_rows.clamp(STEP_ROWS_MIN, RESTORED_VNODES_MAX * RESTORED_VNODE_ROWS);
        self.feeding = Some((ledger.sealed().epoch.next(), now));
        let first = build.next_restored_vnode;
        let end = (first + (self.step_rows / RESTORED_VNODE_ROWS) as u16).min(VNODES as u16);
        let vnodes = (first..end).map(Vnode).chain((first == 0).then_some(Vnode::SHARED));
        let checkpoints = ledger.keep.checkpoints().filter(|(kept, _)| build.restoring.contains(kept));
        let restores = checkpoints.map(|(kept, it)| Restore { kept, sources: it.sources(vnodes.clone()) }).collect();
        build.next_restored_vnode = end;
        if usize::from(end) == VNODES {
            build.restoring.clear();
            self.step_rows = FIRST_STEP_ROWS;
        }
        BuildStep { restores: Some(restores), ..step }
    }

    /// Whether all of it has been fed.
    fn feed_history(&self, ledger: &Ledger, build: &mut Build, step: &mut Vec<Input>, room: &mut Room) -> bool {
        while let Some(wanted) = build.next_page(ledger) {
            let Some((_, page)) = self.page.as_ref().filter(|(extent, _)| *extent == wanted.extent) else {
                return false;
            };
            if !page.iter().all(|past| build.feed(ledger, past, step, room)) {
                return false;
            }
            build.cursor = (wanted.last.next(), 0);
        }
        ledger.epochs.iter().all(|work| build.feed(ledger, &PastEpoch::from(&**work), step, room))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The size at which steps settle, if an epoch takes `latency` without one and 2 µs more for each row of one.
    fn settled_rows(latency: Duration) -> u64 {
        let mut builder = Builder { step_rows: FIRST_STEP_ROWS, usual_latency: latency, ..Builder::default() };
        let sealed = Instant::now();
        for _ in 0..50 {
            builder.feeding = Some((Epoch(1), sealed));
            builder.observe(sealed + latency + Duration::from_micros(2 * builder.step_rows), Epoch(1));
        }
        builder.step_rows
    }

    /// The time of a build of a million rows and that of its longest step, if a step takes so many µs for its rows and those before.
    fn build_times(micros: impl Fn(u64, u64) -> u64) -> (Duration, Duration) {
        let (mut builder, sealed) = (Builder { step_rows: FIRST_STEP_ROWS, ..Builder::default() }, Instant::now());
        let (mut built, mut times) = (0, Vec::new());
        while built < 1_000_000 {
            let time = Duration::from_micros(micros(builder.step_rows, built));
            times.push(time);
            (built, builder.feeding) = (built + builder.step_rows, Some((Epoch(1), sealed)));
            builder.observe(sealed + time, Epoch(1));
        }
        (times.iter().sum(), times.into_iter().max().unwrap())
    }

    #[test]
    fn backfill_ranks_all_rows_in_every_step_only_a_few_times() {
        for of_built in [1, 5, 50] {
            let at_once = Duration::from_secs(of_built);
            let (all, longest) = build_times(|rows, built| of_built * (rows + built));
            assert!(all < 12 * at_once && longest < 3 * at_once, "{all:?} and {longest:?} for {at_once:?}");
        }
    }

    #[test]
    fn steps_stay_small_where_each_row_is_costly() {
        let (_, longest) = build_times(|rows, built| if built == 0 { 1_000_000 } else { 500 * rows });
        assert!(longest <= Duration::from_micros(500 * FIRST_STEP_ROWS / 2), "{longest:?}");
    }

    #[test]
    fn a_build_ends_only_once_its_rows_are_computed_and_a_stopped_replan_never() {
        for (is_stopped, is_replan) in [(false, false), (false, true), (true, false), (true, true)] {
            let (now, mut ledger, mut builder) = (Instant::now(), Ledger::default(), Builder::default());
            let started = builder.start(&ledger, CatalogRef::default(), Timestamp(0), &[], &[], &Resumed::default());
            let mut build = Build { scan_rows: 100, ends_with_others: is_replan, ..started };
            let first = builder.step(now, &ledger, &mut build);
            assert_eq!((first.scanned_rows, first.last), (100, false));
            assert!(!builder.step(now, &ledger, &mut build).last);
            if is_stopped {
                let stop = freshet_protocol::results::Failure::out_of_memory(ViewId::of_replan(build.version));
                Arc::make_mut(&mut ledger.default_mut().members).stopped.push(stop);
            }
            builder.observe(now, ledger.sealed().epoch.next());
            builder.note_checkpoint(ledger.sealed().epoch.next());
            assert_eq!(builder.step(now, &ledger, &mut build).last, !(is_stopped && is_replan));
        }
    }

    #[test]
    fn a_build_stands_still_while_it_is_fed_nothing() {
        let (now, ledger, team, mut builders) =
            (Instant::now(), Ledger::default(), TeamId::default(), Builders::default());
        let build =
            builders.of(&team).start(&ledger, CatalogRef::default(), Timestamp(0), &[], &[], &Resumed::default());
        for (seconds, may_feed, standstill) in [(0, false, 0), (70, false, 70), (80, true, 0)] {
            let now = now + Duration::from_secs(seconds);
            builders.steps(now, &ledger, [(team.clone(), build.clone())].into(), &[], may_feed);
            assert_eq!(builders.standstill(now, &team).as_secs(), standstill);
        }
    }

    #[test]
    fn a_replan_ends_only_once_no_fault_can_replay_its_rows() {
        let (now, ledger, mut builder) = (Instant::now(), Ledger::default(), Builder::default());
        let started = builder.start(&ledger, CatalogRef::default(), Timestamp(0), &[], &[], &Resumed::default());
        let (mut build, fed) =
            (Build { scan_rows: 100, ends_with_others: true, ..started }, ledger.sealed().epoch.next());
        builder.step(now, &ledger, &mut build);
        builder.observe(now, fed);
        assert!(!builder.step(now, &ledger, &mut build).last);
        builder.note_checkpoint(fed);
        assert!(builder.step(now, &ledger, &mut build).last);
    }

    #[test]
    fn a_new_leader_too_ends_a_build_only_once_its_rows_are_computed() {
        let (now, ledger, mut builder) = (Instant::now(), Ledger::default(), Builder::default());
        let mut build = Build {
            scan_rows: 100,
            ..builder.start(&ledger, CatalogRef::default(), Timestamp(0), &[], &[], &Resumed::default())
        };
        builder.step(now, &ledger, &mut build);
        let mut successor = Builder::default();
        assert!(!successor.step(now, &ledger, &mut build).last);
        successor.observe(now, ledger.sealed().epoch.next());
        assert!(successor.step(now, &ledger, &mut build).last);
    }

    /// It also covers `backfill_of_large_view`, whose table has few rows and whose view has many.
    #[test]
    fn backfill_stops_view_never_since_its_steps_are_sized_in_bytes() {
        let (now, ledger) = (Instant::now(), Ledger::default());
        let mut builder = Builder { bytes_that_fit: Some(10 << 20), state_bytes: 160 << 20, ..Builder::default() };
        let mut build = Build {
            scan_rows: 100,
            ..builder.start(&ledger, CatalogRef::default(), Timestamp(0), &[], &[], &Resumed::default())
        };
        assert_eq!(builder.step(now, &ledger, &mut build).vnodes.len(), VNODES / 16);
    }

    #[test]
    fn a_small_state_is_copied_in_few_steps_however_slow_epochs_are() {
        let steps = |lent_bytes| {
            let (now, ledger, mut builder) = (Instant::now(), Ledger::default(), Builder::default());
            let started = builder.start(&ledger, CatalogRef::default(), Timestamp(0), &[], &[], &Resumed::default());
            let (mut build, mut steps) = (Build { restoring: vec![Default::default()], ..started }, 0);
            (builder.workers, builder.lent_bytes) = (1, lent_bytes);
            while builder.step(now, &ledger, &mut build).restores.is_some() {
                builder.observe(now + Duration::from_secs(2), ledger.sealed().epoch.next());
                steps += 1;
            }
            steps
        };
        assert_eq!([Some(1 << 20), Some(128 << 20), Some(10 << 30), None].map(steps), [16, 64, 512, 512]);
    }

    #[test]
    fn steps_are_as_large_where_every_epoch_is_slow() {
        for millis in [20, 600] {
            assert!((170_000..180_000).contains(&settled_rows(Duration::from_millis(millis))));
        }
    }
}
