//! A whole cluster in one thread, for tests: a log, workers in lock step, checkpoints and faults, all from a seed.
//!
//! It uses every freedom that [`freshet_protocol::engine`] gives a worker. Slices go to any member, stages of several
//! epochs interleave, payloads come in any order, and a build takes several steps. None of it may show in an answer.
//!
//! ```text
//! local.alter(|catalog| ..);  local.write(table, Operation::Insert, &rows);
//! local.seal();  local.shake();  local.rows(Source::View(view))
//! ```

mod cluster;
mod keep;
mod log;
mod reload;
#[cfg(test)]
mod tests_of_damage;
mod transcript;

use std::collections::BTreeMap;
use std::time::Duration;

use arrow::array::ArrayRef;
use freshet_plan::{Catalog, Op, Plan, Stops, TeamCatalog, Value};
use freshet_protocol::engine::Engine;
use freshet_protocol::results::{Failure, OnError, Question, Reply, Source, ViewError};
use freshet_protocol::work::Operation;
use freshet_protocol::{DEFAULT_POOL, Epoch, TableId, Timestamp, ViewId, Vnode};
use freshet_rows::{Batch, Changes, Codec, array_of};
use freshet_state::MemoryStore;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use cluster::Cluster;
pub use cluster::Crews;
use log::Log;
pub use transcript::Transcript;

use crate::{OneShot, digest};

/// How many members [`Local::shake`] may leave, unless the cluster began with more.
const MEMBERS_MAX: usize = 5;

pub struct Local {
    log: Log,
    cluster: Cluster,
    rng: SmallRng,
    /// The most members that [`Local::shake`] leaves.
    members_max: usize,
    /// What each view held when it was last read.
    seen: BTreeMap<ViewId, (Epoch, Changes)>,
}

/// Why rows can't be had.
#[derive(Clone, Debug, PartialEq)]
pub enum Unread {
    /// The view is stopped, dropped or in error. Only the last of these can pass.
    Failed(Failure),
    TooOld,
}

impl Local {
    pub fn new(members: usize, seed: u64) -> Self {
        Self::with_budget(members, seed, u64::MAX)
    }

    /// A view that takes a worker past `budget` bytes is stopped, as the coordinator would.
    pub fn with_budget(members: usize, seed: u64, budget: u64) -> Self {
        Self::start(members, seed, budget, None)
    }

    /// A view that takes more than `cpu_limit` in an epoch is stopped, as by a worker. The processor is simulated, and
    /// takes `step` from one interruption point to the next.
    pub fn supervised(members: usize, seed: u64, cpu_limit: Duration, step: Duration) -> Self {
        let mut local = Self::with_budget(members, seed, 1 << 40);
        local.cluster.supervise(&local.log, cpu_limit, step);
        local
    }

    /// A cluster whose workers have no memory for state. Every checkpoint flushes all of it to sorted runs, nothing is
    /// cached, and [`Local::shake`] takes more checkpoints.
    pub fn spilling(members: usize, seed: u64) -> Self {
        Self::start(members, seed, u64::MAX, Some(MemoryStore::default()))
    }

    /// [`Local::spilling`] for an odd seed, and [`Local::new`] for an even one. Half of each kind run [`Local::in_tiny_steps`].
    /// All are [`Local::strict`], and one in three has [`Crews::Drawn`].
    pub fn maybe_spilling(members: usize, seed: u64) -> Self {
        let local = if seed % 2 == 1 { Self::spilling(members, seed) } else { Self::new(members, seed) };
        let local = if seed % 3 == 2 { local.with_crews(Crews::Drawn) } else { local };
        if matches!(seed % 4, 1 | 2) { local.in_tiny_steps() } else { local }.strict(1)
    }

    /// Has each member draw its [sizes](crate::Sizes) in each generation, down to `least_size`. It also panics unless a member
    /// that has rolled back holds the same state as one that has loaded the checkpoint, and a view that is read has the
    /// digest of its rows.
    #[must_use]
    pub fn strict(mut self, least_size: usize) -> Self {
        self.cluster.least_size = Some(least_size);
        self.cluster.draw_sizes();
        self
    }

    /// Gives each member several lanes, and runs the stages of different epochs beside each other. Call it first.
    #[must_use]
    pub fn with_crews(mut self, crews: Crews) -> Self {
        self.cluster.use_crews(&self.log, crews);
        self
    }

    /// Divides inputs, and gives operators fuel for only a few rows. [`Local::shake`] then also strikes between two steps.
    #[must_use]
    pub fn in_tiny_steps(mut self) -> Self {
        self.cluster.has_tiny_fuel = true;
        self
    }

    fn start(members: usize, seed: u64, budget: u64, store: Option<MemoryStore>) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let log = Log::new(SmallRng::from_rng(&mut rng));
        let cluster = Cluster::new(members, budget, store, SmallRng::from_rng(&mut rng), &log);
        Self { log, cluster, rng, members_max: members.max(MEMBERS_MAX), seen: BTreeMap::new() }
    }

    pub fn catalog(&self) -> &TeamCatalog {
        &self.log.catalog
    }

    /// Changes tables and views from the next epoch on. `change` gets a copy with the next version, and need not touch
    /// the graph. New views are built over the next few epochs; if others still are, epochs are sealed until they end.
    pub fn alter<T, E>(&mut self, change: impl FnOnce(&mut Catalog) -> Result<T, E>) -> Result<T, E> {
        let mut catalog = self.log.catalog.clone();
        catalog.version = catalog.version.next();
        let result = change(&mut catalog)?;
        let stopped: Vec<_> = self.stopped().into_iter().chain(self.catalog().left_stopped.keys().copied()).collect();
        self.log.alter(catalog, &stopped, &self.cluster.keep.resumables(&self.log));
        // A new reader of a stopped view is stopped from the start, and what it covers must be kept for it.
        let is_new = |view: &ViewId| self.catalog().covers_as_of(*view) == self.catalog().version;
        let born_stopped = self.stops().views.into_keys().filter(is_new).collect();
        self.cluster.keep.add(&self.log, &born_stopped, Epoch(0), &BTreeMap::new(), &[]);
        Ok(result)
    }

    /// Whether [`Local::alter`] may be given this change, which resumes views.
    pub fn can_resume<T, E>(&self, change: impl FnOnce(&mut Catalog) -> Result<T, E>) -> bool {
        let (old, kept) = (self.catalog(), self.cluster.keep.resumables(&self.log));
        let mut new = Catalog { version: old.version.next(), ..old.definitions.clone() };
        change(&mut new).is_ok() && freshet_sharing::source_behind_reader(old, &new, &kept).is_none()
    }

    /// Adds a batch to the next epoch. A delete has all columns too.
    pub fn write(&mut self, table: TableId, operation: Operation, rows: &[Vec<Value>]) {
        let columns = self.log.catalog.tables[&table].columns.iter().enumerate();
        let columns = columns.map(|(index, column)| array_of(column.ty, rows.iter().map(|row| &row[index])));
        self.write_columns(table, operation, &columns.collect::<Vec<_>>());
    }

    pub fn write_columns(&mut self, table: TableId, operation: Operation, columns: &[ArrayRef]) {
        self.log.write(table, operation, columns);
    }

    /// The `now()` of the epochs sealed from here on. It stands still unless it is moved.
    pub fn time(&self) -> Timestamp {
        self.log.time
    }

    pub fn pass_time(&mut self, duration: Duration) {
        self.log.time = self.log.time + duration;
    }

    /// Ends the next epoch. It runs when something is read, or in part when the cluster is shaken.
    pub fn seal(&mut self) -> Epoch {
        self.log.seal()
    }

    /// Has the last so many epochs computed as one, as a busy fork does. They have one catalog and no backfill, and have not run.
    pub fn skip(&mut self, epochs: usize) {
        self.log.fold(epochs);
    }

    /// Whether new views have yet to be completed by more epochs.
    pub fn is_building(&self) -> bool {
        self.log.is_building()
    }

    /// Seals an epoch, and more until no view is being built.
    pub fn settle(&mut self) -> Epoch {
        self.log.settle()
    }

    /// Runs some of the sealed epochs' stages, and then one of: nothing, a checkpoint, a move, or a crash.
    pub fn shake(&mut self) {
        let (members, stages) = (self.rng.random_range(1..=self.members_max), self.rng.random_range(0..24));
        self.run_stages(stages);
        if self.cluster.has_tiny_fuel {
            let steps = self.rng.random_range(0..4);
            self.checkpoint_after_steps(steps);
        }
        let log = &self.log;
        match self.rng.random_range(0..6) {
            0 | 1 => self.cluster.checkpoint(),
            2 => self.cluster.rebalance(log, members),
            4 if members % 2 == 1 => self.cluster.roll_back(log),
            3 => self.cluster.crash(log, members),
            _ if self.cluster.store.is_some() => self.cluster.checkpoint(),
            _ => {}
        }
    }

    /// Runs so many stages of the sealed epochs, or all that are left.
    pub fn run_stages(&mut self, stages: usize) {
        for _ in 0..stages {
            self.cluster.step(&self.log);
        }
    }

    /// Runs until so many steps have finished that are not their epoch's last, and saves a checkpoint there. It tells whether
    /// there were so many. It panics unless the last whole epoch reads the same afterwards.
    pub fn checkpoint_after_steps(&mut self, mut steps: usize) -> bool {
        while steps > 0 && self.cluster.step(&self.log) {
            steps -= usize::from(self.cluster.between_steps().is_some());
        }
        let Some(step) = self.cluster.between_steps() else { return false };
        let before = self.all_rows(step.whole_epoch());
        self.cluster.checkpoint_at(step);
        assert!(before == self.all_rows(step.whole_epoch()), "a checkpoint at {step} changes the epoch before it");
        true
    }

    /// Each member's rows of each table and view.
    fn all_rows(&mut self, epoch: Epoch) -> Vec<Changes> {
        let (catalog, mut pages) = (&self.log.catalog, Vec::new());
        let tables = catalog.tables.keys().flat_map(|table| [Source::Table(*table), Source::Late(*table)]);
        for source in tables.chain(catalog.views.keys().copied().map(Source::View)) {
            for engine in &mut self.cluster.engines {
                let (mut all, mut page, on_error) = (Changes::default(), Some(Vnode(0)), OnError::Refuse);
                while let Some(from) = page
                    && let Reply::Contents { rows, next, .. } = engine.answer(&Question::Contents {
                        source,
                        epoch,
                        from,
                        on_error,
                        bytes_max: u64::MAX,
                        sieve: None,
                    })
                {
                    all.extend(Changes::read(&rows));
                    page = next;
                }
                pages.push(net(&all));
            }
        }
        pages
    }

    /// Runs all sealed epochs, and saves a checkpoint at the last.
    pub fn checkpoint(&mut self) {
        self.cluster.run(&self.log);
        self.cluster.checkpoint_at(self.log.last().into());
    }

    /// Moves vnodes among this many members, by way of preloading and a checkpoint.
    pub fn rebalance(&mut self, members: usize) {
        self.cluster.rebalance(&self.log, members);
    }

    /// Loses some members, or all, and goes on with this many from the last checkpoint.
    pub fn crash(&mut self, members: usize) {
        self.cluster.crash(&self.log, members);
    }

    /// Goes back to the last checkpoint as the survivors of a crash do, who keep all their vnodes.
    pub fn roll_back(&mut self) {
        self.cluster.roll_back(&self.log);
    }

    /// Runs all sealed epochs, and then stops a view, as the coordinator does to one that was dropped if results stand still.
    pub fn stop(&mut self, failure: Failure) {
        self.stop_together(vec![failure]);
    }

    /// As [`Local::stop`], with one step back to the checkpoint for all these views.
    pub fn stop_together(&mut self, failures: Vec<Failure>) {
        self.cluster.run(&self.log);
        self.cluster.stop(&self.log, failures);
        self.log.keep_all_versions();
    }

    /// Has the workers of a [`Local::spilling`] cluster find their disks full from now on.
    pub fn fill_disks(&mut self) {
        self.cluster.store.iter().for_each(MemoryStore::fill_disk);
    }

    /// Runs all later epochs as a frugal fork would.
    pub fn become_frugal(&mut self) {
        self.checkpoint();
        self.cluster.is_frugal = true;
        self.crash(self.cluster.engines.len());
    }

    /// The views that outgrew the budget.
    pub fn stopped(&self) -> Vec<ViewId> {
        self.cluster.stopped.iter().map(|failure| failure.view).collect()
    }

    /// What is stopped, as the planner of DDL takes it.
    pub fn stops(&self) -> Stops {
        let views = self.catalog().stopped_views(&self.cluster.stopped, &[]).into_iter();
        let views = views.map(|(view, failure)| (view, [(DEFAULT_POOL.into(), failure)].into()));
        Stops { views: views.collect(), ..Stops::default() }
    }

    /// The CPU time that the members of a [`Local::supervised`] cluster have spent on epochs, and on looking for runaways.
    pub fn simulated_cpu_time(&self) -> (Duration, Duration) {
        let times = || self.cluster.engines.iter().map(|engine| engine.cpu_time());
        (times().map(|(work, _)| work).sum(), times().map(|(_, reviews)| reviews).sum())
    }

    /// The members' engines, once they have run all sealed epochs.
    pub fn engines(&mut self) -> impl Iterator<Item = &mut impl Engine> {
        self.cluster.run(&self.log);
        self.cluster.engines.iter_mut()
    }

    /// The distinct rows at the last sealed epoch, in order, with their counts. A view must have been built.
    ///
    /// It panics unless a view's changes lead here from where it was last read.
    pub fn rows(&mut self, source: Source) -> Result<Vec<(Vec<Value>, i64)>, Failure> {
        let epoch = self.log.last();
        let rows = self.contents(source, epoch).map_err(|unread| match unread {
            Unread::Failed(failure) => failure,
            Unread::TooOld => panic!("{source:?} does not exist at epoch {epoch}, or is still being built"),
        })?;
        let columns = match source {
            Source::View(view) => {
                self.follow(view, epoch, &rows);
                &self.log.catalog.views[&view].columns
            }
            Source::Table(table) => &self.log.catalog.tables[&table].columns,
            Source::Late(table) => &self.log.catalog.tables[&table].side_columns(),
        };
        let codec = Codec::rows(&columns.iter().map(|column| column.ty).collect::<Vec<_>>());
        Ok(rows.iter().map(|(row, count)| (codec.values(row), count)).collect())
    }

    /// Runs a plan once on the last sealed epoch, as a gateway does. It can't read an append-only table.
    pub fn run_once(&mut self, plan: &Plan) -> Result<Vec<Vec<Value>>, freshet_scalar::Error> {
        if let Op::Values(rows) = &plan.op {
            return Ok(rows.clone());
        }
        let mut shot = OneShot::new(plan, self.time());
        let (mut unvisited, mut sources) = (vec![plan], BTreeMap::new());
        while let Some(plan) = unvisited.pop() {
            match plan.op {
                Op::Table(table) => _ = sources.insert(Source::Table(table), &plan.types),
                Op::Late(table) => _ = sources.insert(Source::Late(table), &plan.types),
                Op::View(view) => _ = sources.insert(Source::View(view), &plan.types),
                _ => unvisited.extend(&plan.inputs),
            }
        }
        for (source, types) in sources {
            shot.feed(source, Batch::from_values(types, &self.rows(source).expect("a healthy source")));
        }
        let counted: Vec<_> = shot.finish()?.iter().flat_map(Batch::to_values).collect();
        Ok(counted.into_iter().flat_map(|(row, count)| std::iter::repeat_n(row, count as usize)).collect())
    }

    fn follow(&mut self, view: ViewId, epoch: Epoch, rows: &Changes) {
        let Some((after, mut held)) = self.seen.insert(view, (epoch, rows.clone())) else { return };
        if let Ok(epochs) = self.changes(view, after, epoch) {
            epochs.values().for_each(|changes| held.append(changes));
            assert!(held.consolidate() == *rows, "the changes of {view:?} from {after} to {epoch} miss its rows");
        }
    }

    /// The rows at any sealed epoch, in order.
    pub fn contents(&mut self, source: Source, epoch: Epoch) -> Result<Changes, Unread> {
        let (mut all, mut unread) = (Changes::default(), None);
        for engine in self.engines() {
            let mut page = Some(Vnode(0));
            while let Some(from) = page.take() {
                match engine.answer(&Question::Contents {
                    sieve: None,
                    source,
                    epoch,
                    from,
                    on_error: OnError::Refuse,
                    bytes_max: u64::MAX,
                }) {
                    Reply::Contents { failure: Some(failure), .. } => return Err(Unread::Failed(failure)),
                    Reply::InError(ViewError { code, message, .. }) => {
                        let Source::View(view) = source else { panic!("{source:?} can't be in error") };
                        return Err(Unread::Failed(Failure { view, code, message }));
                    }
                    Reply::Contents { rows, next, .. } => {
                        all.extend(Changes::read(&rows));
                        page = next;
                    }
                    _ => unread = Some(Unread::TooOld),
                }
            }
        }
        assert!(all.iter().all(|(_, count)| count > 0), "{source:?} has a row that was retracted but never added");
        if let (Source::View(view), None, Some(_)) = (source, &unread, self.cluster.least_size) {
            let digest = self.digest(view, epoch);
            assert!(
                digest.is_none_or(|it| it == digest::of_rows(all.iter())),
                "the digest of {view:?} misses its rows"
            );
        }
        unread.map_or_else(|| Ok(net(&all)), Err)
    }

    fn digest(&mut self, view: ViewId, epoch: Epoch) -> Option<u64> {
        let mut shares =
            self.cluster.engines.iter_mut().map(|engine| digest::share_at(&mut engine.lanes(), view, epoch));
        shares.try_fold(0, |sum: u64, share| Some(sum.wrapping_add(share?)))
    }

    /// The changes of each epoch in `after + 1 ..= upto` that has any, in order.
    pub fn changes(&mut self, view: ViewId, after: Epoch, upto: Epoch) -> Result<BTreeMap<Epoch, Changes>, Unread> {
        let mut epochs = BTreeMap::<Epoch, Changes>::new();
        for engine in self.engines() {
            let question = Question::Changes { views: [view].into_iter().collect(), after, upto, bytes_max: u64::MAX };
            let Reply::Changes { changes, mut failures, .. } = engine.answer(&question) else {
                return Err(Unread::TooOld);
            };
            if let Some(failure) = failures.pop() {
                return Err(Unread::Failed(failure));
            }
            changes
                .iter()
                .for_each(|change| epochs.entry(change.epoch).or_default().extend(Changes::read(&change.rows)));
        }
        Ok(epochs.iter().map(|(epoch, changes)| (*epoch, net(changes))).collect())
    }
}

/// Sorts what the members gave, which must be net already.
fn net(changes: &Changes) -> Changes {
    let net = changes.consolidate();
    assert_eq!(net.iter().count(), changes.iter().count(), "a row came twice, or with no count");
    net
}
