//! Bounds the rows that are acknowledged but not yet computed, and with them the lag and the workers' buffers.
//!
//! The bound is what the workers can do in about a second, as measured: rows differ a thousandfold in what they cost.
//! It is larger if epochs are long, or if they spend much of their time on the way, where they keep nobody busy.
//! One table's rows say nothing about what another's cost, so each table may fill only the part that it has earned.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use freshet_protocol::engine::BEGUN_EPOCHS_MAX;
use freshet_protocol::gateway::Batch;
use freshet_protocol::work::{Operation, Work};
use freshet_protocol::{Epoch, Name, TableId};
use tokio::time::Instant;

use super::row_cost::RowCost;
use super::unsaved::UnsavedLimit;

/// The backlog that is allowed for each member unless they have been seen at their limit, and however slow they are.
const MEMBER_ROWS_PRESUMED: f64 = 12_500.0;
const MEMBER_ROWS_MIN: f64 = 2_000.0;
/// With the busiest this busy, or epochs this slow, the measured rate is about what they can do.
const AT_LIMIT: f64 = 0.6;
const SLOW_EPOCH: Duration = Duration::from_millis(700);
/// Afterwards each easy epoch raises the floor by this factor.
const RELIEF: f64 = 1.2;
/// Members beyond this many add nothing to that: a hot key may leave all the work to a few.
const COUNTED_MEMBERS_MAX: usize = 64;
/// No more is admitted while an acknowledged row has waited this long.
const BACKLOG_AGE_MAX: Duration = Duration::from_secs(3);
/// Nor while a row has gone this long without a checkpoint, since a crash would have to replay it.
const UNSAVED_AGE_MAX: Duration = Duration::from_secs(15);
/// A longer spell without input is not counted as time in which the workers could do no more.
const LULL: Duration = Duration::from_millis(400);
/// Workers that are mostly idle are credited with at most this many times the rate that they have shown.
const HEADROOM_MAX: f64 = 4.0;
/// A rate is credited with at least this much time, so that a few quick epochs promise little.
const SECONDS_MIN: f64 = 0.1;
/// The weight that earlier measurements keep after one that spans a [`LULL`] or more.
const MEMORY: f64 = 0.6;
/// An epoch is full with this share of the window. While one waits at a barrier, the workers have others to work on.
const EPOCH_SHARE: f64 = 0.25;
/// But an epoch may hold this many times the rows that the workers lately did between two, or a long interval would idle the workers.
const EPOCH_INTERVALS: f64 = 1.25;
/// And never those of more seconds than this, whatever the interval.
const EPOCH_SECONDS_MAX: f64 = 2.5;
/// When memory limits the unsaved rows, a checkpoint is ordered at this share of the limit. The rest is for the rows that
/// come while it is written. An epoch holds no more than this either.
const CHECKPOINT_SHARE: f64 = 0.35;
/// The rows that wait for the workers may take the bytes of this many full epochs.
const BACKLOG_EPOCHS_BY_BYTES: u64 = 2;
/// A table's share of the backlog may be this many times its share of the rows that were lately computed.
const TABLE_HEADROOM: f64 = 2.0;
/// A worker's share of a small epoch should take the costliest view no longer than this, in seconds.
const READER_SECONDS: f64 = 0.03;

/// Why batches are held back.
#[derive(Clone, Debug, PartialEq)]
pub enum Restraint {
    Compute,
    Checkpoint,
    /// The changes since the last checkpoint take as much memory as they may.
    Unsaved,
    Memory(Name),
}

struct Admitted {
    epoch: Epoch,
    rows: u64,
    /// Those of them that are new, by table.
    tables: BTreeMap<TableId, u64>,
    /// Of all its rows, before compression.
    bytes: u64,
    /// Those that a backfill took from keyed tables and views. They are no input, but their changes take memory too.
    scanned_rows: u64,
    sealed: Instant,
}

/// Rows that were computed, and the time that the busiest worker spent on them.
///
/// The two are summed apart: epochs often finish in a bunch, long after the work on them began.
#[derive(Clone, Copy, Default)]
struct Effort {
    rows: f64,
    seconds: f64,
    elapsed: f64,
}

impl Effort {
    /// The weight that earlier measurements keep after this one.
    fn kept(self) -> f64 {
        MEMORY.powf((self.elapsed / LULL.as_secs_f64()).min(1.0))
    }

    fn after(self, earlier: Effort) -> Effort {
        let kept = self.kept();
        Effort {
            rows: self.rows + earlier.rows * kept,
            seconds: self.seconds + earlier.seconds * kept,
            elapsed: self.elapsed + earlier.elapsed * kept,
        }
    }
}

pub struct Admission {
    unsaved_age_max: Duration,
    /// The epochs with rows that are not in a checkpoint yet.
    unsaved: VecDeque<Admitted>,
    pub unsaved_limit: UnsavedLimit,
    computed: Epoch,
    /// The last epoch that was sealed before this leader began to watch.
    inherited: Epoch,
    /// The rows that the workers can do in a second.
    window: f64,
    /// The time between two epochs that are not full.
    pub interval: Duration,
    /// From the sealing of an epoch with rows until it was computed, on average over the last few.
    latency: Duration,
    /// The least window, for each member.
    floor: f64,
    /// Keeps the floor from rising past what the costliest view can do. `None` until workers have reported on their views.
    row_cost: Option<RowCost>,
    observed: Instant,
    measured: Instant,
    /// Since the last measurement, and before it.
    recent: Effort,
    earlier: Effort,
    /// The new rows among `earlier`, by table.
    table_rows: BTreeMap<TableId, f64>,
    /// The part of the window that any table may fill.
    table_share_min: f64,
    /// As [`Work::reader_rows`].
    pub reader_rows: Option<u16>,
    /// More new rows than this, waiting for the workers, are a flood.
    flood_rows: f64,
    /// A worker that is near its memory budget.
    pub short_of_memory: Option<Name>,
    /// While there is one, the tables that feed hardly any of such workers' state.
    pub light_tables: BTreeSet<TableId>,
    /// Whether some table's batches wait for the next checkpoint, behind a change of its expiry.
    pub is_checkpoint_awaited: bool,
    /// The newest epoch that was ever computed, and since when a later one has been waiting.
    furthest: Epoch,
    waiting_since: Option<Instant>,
}

impl Admission {
    /// `window` is the last leader's, or 0.
    pub fn new(now: Instant, computed: Epoch, window: u64) -> Admission {
        let (seconds, floor) = if window > 0 { (SECONDS_MIN, MEMBER_ROWS_MIN) } else { (0.0, MEMBER_ROWS_PRESUMED) };
        Admission {
            unsaved_age_max: UNSAVED_AGE_MAX,
            unsaved: VecDeque::new(),
            unsaved_limit: UnsavedLimit::default(),
            computed,
            inherited: Epoch(0),
            window: floor,
            interval: Duration::ZERO,
            latency: Duration::ZERO,
            floor,
            row_cost: None,
            observed: now,
            measured: now,
            recent: Effort::default(),
            earlier: Effort { rows: window as f64 * seconds, seconds, elapsed: seconds },
            table_rows: BTreeMap::new(),
            table_share_min: 1.0,
            reader_rows: None,
            flood_rows: f64::INFINITY,
            short_of_memory: None,
            light_tables: BTreeSet::new(),
            is_checkpoint_awaited: false,
            furthest: computed,
            waiting_since: None,
        }
    }

    /// Lets rows wait for checkpoints that are this far apart. A large cluster takes twice as long between two, and
    /// writing one takes time as well.
    pub fn with_checkpoint_interval(self, interval: Duration) -> Admission {
        Admission { unsaved_age_max: UNSAVED_AGE_MAX.max(interval.saturating_mul(3)), ..self }
    }

    pub fn computed(&self) -> Epoch {
        self.computed
    }

    pub fn window(&self) -> u64 {
        self.window as u64
    }

    /// How long recent epochs took from being sealed to being computed.
    pub fn latency(&self) -> Duration {
        self.latency
    }

    /// Adds an epoch that an earlier leader sealed at that time. It says nothing about the workers' speed, since they may
    /// have done most or all of it already.
    pub fn inherit(&mut self, sealed: Instant, work: &Work) {
        self.sealed(sealed, work);
        self.inherited = work.epoch;
    }

    pub fn sealed(&mut self, now: Instant, work: &Work) {
        self.unsaved_limit.note_catalog(work.catalog.version);
        if let Some(row_cost) = &mut self.row_cost {
            row_cost.note_catalog(work.catalog.version);
        }
        let rows = work.all_inputs().map(|input| u64::from(input.slice.rows)).sum();
        let bytes = work.all_inputs().map(|input| u64::from(input.slice.bytes)).sum();
        let scanned_rows = work.build.as_ref().map_or(0, |step| step.scanned_rows);
        if rows > 0 || work.build.is_some() {
            let mut tables = BTreeMap::new();
            work.inputs.iter().for_each(|input| *tables.entry(input.table).or_default() += u64::from(input.slice.rows));
            self.unsaved.push_back(Admitted { epoch: work.epoch, rows, tables, bytes, scanned_rows, sealed: now });
        }
    }

    /// `pressure` is the highest [`super::unsaved::pressure`] among the checkpoint's parts.
    pub fn saved(&mut self, checkpoint: Epoch, pressure: f64) {
        let before = self.unsaved_rows();
        self.unsaved.retain(|admitted| admitted.epoch > checkpoint);
        self.unsaved_limit.observe(before - self.unsaved_rows(), pressure);
    }

    /// The members could resume from this epoch, so its rows would not be replayed, and their journals go.
    pub fn relayed(&mut self, epoch: Epoch) {
        self.unsaved.drain(..self.unsaved.partition_point(|admitted| admitted.epoch <= epoch));
    }

    fn unsaved_rows(&self) -> u64 {
        self.unsaved.iter().map(|admitted| admitted.rows + admitted.scanned_rows).sum()
    }

    /// The most rows that one epoch should have, for the sake of the workers' memory.
    pub fn rows_that_fit(&self) -> f64 {
        self.unsaved_limit.rows_max() * CHECKPOINT_SHARE
    }

    /// The same for a step of a build.
    pub fn step_rows_that_fit(&self) -> f64 {
        self.rows_that_fit().max(self.unsaved_limit.rows_within_fixed_cost())
    }

    /// The most bytes of input that one epoch should have, however few rows they are.
    pub fn bytes_that_fit(&self) -> u64 {
        self.unsaved_limit.allowance.map_or(u64::MAX, |bytes| bytes as u64)
    }

    /// Whether producers would soon be held back for lack of a checkpoint.
    pub fn needs_checkpoint(&self) -> bool {
        self.is_checkpoint_awaited || self.unsaved_rows() as f64 >= self.rows_that_fit()
    }

    pub fn has_unsaved(&self) -> bool {
        !self.unsaved.is_empty()
    }

    /// Call it just before [`Admission::observe`]. `share` is the most of some worker's time that one view takes.
    pub fn observe_costliest_view(&mut self, now: Instant, computed: Epoch, share: f32) {
        let rows = if self.computed < self.inherited { 0 } else { self.rows_upto(computed) };
        self.row_cost.get_or_insert_default().observe(rows, now - self.observed, share);
    }

    /// `computed` goes back in a recovery. `busy` is the busiest worker's share, or `None` while the cluster is
    /// stalled for a reason that says nothing about its speed.
    pub fn observe(&mut self, now: Instant, computed: Epoch, members: usize, busy: Option<f32>) {
        let elapsed = (now - std::mem::replace(&mut self.observed, now)).as_secs_f64();
        let busy = busy.filter(|_| self.computed >= self.inherited);
        let is_idle = self.backlog().next().is_none() && now - self.measured > LULL;
        if let Some(busy) = busy.filter(|_| !is_idle) {
            self.recent.rows += self.rows_upto(computed) as f64;
            self.recent.seconds += elapsed * f64::from(busy).max(HEADROOM_MAX.recip());
            self.recent.elapsed += elapsed;
        }
        let is_slow = self.backlog_age(now) > SLOW_EPOCH;
        if busy.is_some() && self.rows_upto(computed) > 0 {
            self.latency = (self.latency * 3 + self.backlog_age(now)) / 4;
        }
        if self.recent.rows > 0.0 {
            self.credit_tables(computed);
        }
        self.computed = computed;
        if self.recent.rows > 0.0 {
            (self.earlier, self.measured) = (std::mem::take(&mut self.recent).after(self.earlier), now);
            let is_at_limit = is_slow || self.earlier.seconds > self.earlier.elapsed * AT_LIMIT;
            self.floor = if is_at_limit { MEMBER_ROWS_MIN } else { MEMBER_ROWS_PRESUMED.min(self.floor * RELIEF) };
        }
        let rate = self.earlier.rows / self.earlier.seconds.max(SECONDS_MIN);
        let by_view = self.row_cost.as_ref().and_then(RowCost::measured_rows_per_second);
        self.reader_rows = by_view.map(|rate| (rate * READER_SECONDS / members.max(1) as f64) as u16);
        let members = members.clamp(2, COUNTED_MEMBERS_MAX) as f64;
        let proven = self.row_cost.as_ref().map_or(f64::INFINITY, RowCost::rows_per_second);
        self.window = rate.max(proven.clamp(MEMBER_ROWS_MIN * members, self.floor * members));
        self.table_share_min = MEMBER_ROWS_MIN * members / self.window;
        self.flood_rows = self.epoch_rows().min(MEMBER_ROWS_PRESUMED * members) * self.overlapping_epochs();
    }

    /// Adds the epochs up to `computed` to [`Admission::table_rows`].
    fn credit_tables(&mut self, computed: Epoch) {
        let (mut table_rows, kept) = (std::mem::take(&mut self.table_rows), self.recent.kept());
        table_rows.values_mut().for_each(|rows| *rows *= kept);
        table_rows.retain(|_, rows| *rows >= 1.0);
        for (table, rows) in self.backlog().take_while(|it| it.epoch <= computed).flat_map(|it| &it.tables) {
            *table_rows.entry(*table).or_default() += *rows as f64;
        }
        self.table_rows = table_rows;
    }

    /// Notes whether the team is getting anywhere. A replay of what had been computed before does not count.
    pub fn observe_progress(&mut self, now: Instant, dispatched: Epoch) {
        if self.computed > self.furthest {
            (self.furthest, self.waiting_since) = (self.computed, None);
        }
        if dispatched > self.furthest {
            self.waiting_since.get_or_insert(now);
        }
    }

    /// The newest epoch that this leader has seen finish, in any generation.
    pub fn furthest(&self) -> Epoch {
        self.furthest
    }

    /// For how long no new epoch has finished, although one was waiting.
    pub fn standstill(&self, now: Instant) -> Duration {
        self.waiting_since.map_or(Duration::ZERO, |since| now - since)
    }

    /// Whether a batch may go in as far as memory is concerned. When that is short, deletes may, since they are the cure,
    /// and so may the batches of tables that have nothing to do with it.
    pub fn has_memory_for(&self, batch: &Batch) -> bool {
        let frees = |operation| matches!(operation, Operation::Delete | Operation::Clear);
        self.short_of_memory.is_none()
            || batch.writes.iter().all(|write| frees(write.operation) || self.light_tables.contains(&write.table))
    }

    fn backlog(&self) -> impl Iterator<Item = &Admitted> {
        self.unsaved.iter().filter(|admitted| admitted.epoch > self.computed)
    }

    pub fn backlog_rows(&self) -> u64 {
        self.backlog().map(|admitted| admitted.rows).sum()
    }

    pub fn backlog_age(&self, now: Instant) -> Duration {
        self.backlog().next().map_or(Duration::ZERO, |admitted| now - admitted.sealed)
    }

    /// The share of the time in which the busiest worker has lately worked.
    fn busy(&self) -> f64 {
        let Effort { seconds, elapsed, .. } = self.earlier;
        (seconds.max(SECONDS_MIN) / elapsed.max(LULL.as_secs_f64())).min(1.0)
    }

    /// Workers that wait much have a window far beyond their rate. Epochs of that size would be too few to overlap.
    fn epoch_rows(&self) -> f64 {
        let seconds = (self.interval.as_secs_f64() * EPOCH_INTERVALS).min(EPOCH_SECONDS_MAX);
        self.window * (seconds * self.busy()).max(EPOCH_SHARE)
    }

    /// If even the busiest worker works only for a share of the time, epochs wait for the rest of it: for reads, barriers
    /// and each stage's slowest worker. So many times as much must then be in flight.
    fn waiting_factor(&self) -> f64 {
        self.busy().powi(-2)
    }

    /// How many epochs should be ahead of the newest, for the workers always to have something to do.
    fn overlapping_epochs(&self) -> f64 {
        let in_flight = self.latency.div_duration_f64(self.interval.max(Duration::from_secs_f64(SECONDS_MIN)));
        self.waiting_factor().min(in_flight).clamp(1.0, (BEGUN_EPOCHS_MAX - 1) as f64)
    }

    /// Those that wait on the way are never more than the workers have been seen to finish within [`BACKLOG_AGE_MAX`].
    fn backlog_rows_max(&self) -> f64 {
        let rate = self.earlier.rows / self.earlier.elapsed.max(LULL.as_secs_f64());
        let in_flight = rate * self.waiting_factor().min(BACKLOG_AGE_MAX.as_secs_f64());
        self.window.max(2.0 * self.epoch_rows()).max(in_flight)
    }

    /// The rows of the epochs that would be finished if `computed` were.
    pub fn rows_upto(&self, computed: Epoch) -> u64 {
        self.backlog().take_while(|admitted| admitted.epoch <= computed).map(|admitted| admitted.rows).sum()
    }

    /// Whether a flood of new rows must be computed before this epoch.
    pub fn has_flood_before(&self, epoch: Epoch) -> bool {
        let earlier = self.backlog().take_while(|admitted| admitted.epoch < epoch);
        earlier.flat_map(|admitted| admitted.tables.values()).sum::<u64>() as f64 > self.flood_rows
    }

    /// Whether a flood has got so far ahead of the workers that there will be no room soon.
    pub fn is_swamped(&self, now: Instant) -> bool {
        self.backlog_age(now) > BACKLOG_AGE_MAX && self.has_flood_before(Epoch(u64::MAX))
    }

    pub fn restraint(&self, now: Instant) -> Option<Restraint> {
        self.short_of_memory.clone().map(Restraint::Memory).or_else(|| self.restraint_on_all(now))
    }

    /// What holds back even the batches that [`Admission::has_memory_for`].
    fn restraint_on_all(&self, now: Instant) -> Option<Restraint> {
        let backlog_bytes: u64 = self.backlog().map(|admitted| admitted.bytes).sum();
        if self.backlog_rows() as f64 >= self.backlog_rows_max()
            || backlog_bytes / BACKLOG_EPOCHS_BY_BYTES >= self.bytes_that_fit()
            || self.backlog_age(now) > BACKLOG_AGE_MAX
        {
            Some(Restraint::Compute)
        } else if self.unsaved_rows() as f64 >= self.unsaved_limit.rows_max() {
            Some(Restraint::Unsaved)
        } else {
            self.unsaved
                .front()
                .filter(|oldest| now - oldest.sealed > self.unsaved_age_max)
                .map(|_| Restraint::Checkpoint)
        }
    }

    /// As [`Admission::room`], for the rows of one table. A table that has most of the rows has no limit of its own.
    pub fn table_room(&self, table: TableId) -> u64 {
        let shown = self.table_rows.get(&table).map_or(0.0, |rows| rows / self.table_rows.values().sum::<f64>());
        let share = (shown * TABLE_HEADROOM).max(self.table_share_min);
        let backlog = self.backlog().filter_map(|admitted| admitted.tables.get(&table)).sum();
        if share >= 1.0 { u64::MAX } else { ((self.backlog_rows_max() * share) as u64).saturating_sub(backlog) }
    }

    /// The next epoch takes batches until it has this many rows. So a batch of any size gets in when its turn comes.
    pub fn room(&self, now: Instant) -> u64 {
        match self.restraint_on_all(now) {
            Some(_) => 0,
            None => self.epoch_rows().min(self.rows_that_fit()).ceil() as u64,
        }
    }
}

#[cfg(test)]
mod tests {
    use freshet_protocol::work::BuildStep;

    use super::*;

    #[test]
    fn what_a_backfill_changes_is_not_blamed_on_the_few_rows_that_come_meanwhile() {
        let now = Instant::now();
        let mut admission = admission_after(&[(3, 0.0, 0.1)], 0.1);
        let version = Default::default();
        let step = BuildStep {
            version,
            inputs: Vec::new(),
            vnodes: 0..100,
            scanned_rows: 100_000,
            restores: None,
            last: false,
        };
        admission.sealed(now, &Work { epoch: Epoch(2), build: Some(step), ..Work::default() });
        admission.saved(Epoch(2), 0.1);
        assert!(admission.rows_that_fit() > 100_000.0);
    }

    #[test]
    fn flood_stops_table_never_since_a_few_wide_rows_fill_the_backlog() {
        let (now, mut admission) = (Instant::now(), admission_after(&[], 0.0));
        admission.unsaved_limit.allowance = Some(20e6);
        let batches = (1..100).take_while(|epoch| {
            admission.unsaved.push_back(Admitted {
                epoch: Epoch(*epoch),
                rows: 100,
                bytes: 10_000_000,
                scanned_rows: 0,
                tables: BTreeMap::new(),
                sealed: now,
            });
            admission.room(now) > 0
        });
        assert_eq!(batches.count(), 3);
    }

    /// The window after two workers have had these epochs to compute. Each is its rows, and the seconds at which it is
    /// sealed and finished.
    fn window_after(epochs: &[(u64, f64, f64)], busy: f32) -> f64 {
        admission_after(epochs, busy).window
    }

    fn admission_after(epochs: &[(u64, f64, f64)], busy: f32) -> Admission {
        let start = Instant::now();
        let at = |seconds| start + Duration::from_secs_f64(seconds);
        let mut admission = Admission::new(start, Epoch(0), 0);
        let admitted = |(epoch, &(rows, sealed, _))| Admitted {
            epoch: Epoch(epoch),
            rows,
            bytes: 0,
            scanned_rows: 0,
            tables: BTreeMap::new(),
            sealed: at(sealed),
        };
        admission.unsaved.extend((1..).zip(epochs).map(admitted));
        for elapsed in (1..2000).map(|tick| f64::from(tick) / 100.0) {
            let computed = epochs.iter().filter(|(.., finished)| *finished <= elapsed).count();
            admission.observe(at(elapsed), Epoch(computed as u64), 2, Some(busy));
        }
        admission
    }

    /// Twenty seconds of equal epochs.
    fn steady(rows: u64, interval: f64, latency: f64) -> Vec<(u64, f64, f64)> {
        let sealed = (0..(20.0 / interval) as u32).map(|epoch| f64::from(epoch) * interval);
        sealed.map(|sealed| (rows, sealed, sealed + latency)).collect()
    }

    #[test]
    fn a_new_leader_does_not_take_what_was_computed_before_it_for_speed() {
        let (now, mut admission) = (Instant::now(), Admission::new(Instant::now(), Epoch(10), 6_000));
        admission.inherit(now, &Work { epoch: Epoch(11), ..Work::default() });
        admission.unsaved.push_back(Admitted {
            epoch: Epoch(11),
            rows: 15_000,
            bytes: 0,
            scanned_rows: 0,
            tables: BTreeMap::new(),
            sealed: now,
        });
        admission.observe(now + Duration::from_millis(10), Epoch(11), 3, Some(1.0));
        assert!(admission.window() <= 6_000, "{}", admission.window());
    }

    #[test]
    fn epochs_that_finish_in_a_bunch_are_not_taken_for_speed() {
        assert!(window_after(&[(25_000, 0.0, 10.0), (300_000, 0.0, 10.5)], 1.0) <= 55_000.0);
    }

    #[test]
    fn costly_rows_shrink_the_window_but_a_trickle_does_not() {
        assert!(window_after(&steady(5_000, 1.0, 0.1), 1.0) < 6_000.0);
        assert_eq!(window_after(&steady(5_000, 1.0, 0.1), 0.1), 2.0 * MEMBER_ROWS_PRESUMED);
    }

    #[test]
    fn a_trickle_into_a_costly_view_does_not_open_the_window_for_a_flood() {
        let window = |share| {
            let (start, mut admission) = (Instant::now(), admission_after(&[], 0.0));
            for epoch in 1..200 {
                let now = start + Duration::from_secs(20) + Duration::from_millis(100 * epoch);
                admission.unsaved.push_back(Admitted {
                    epoch: Epoch(epoch),
                    rows: 10,
                    bytes: 0,
                    scanned_rows: 0,
                    tables: BTreeMap::new(),
                    sealed: now,
                });
                admission.observe_costliest_view(now, Epoch(epoch), share);
                admission.observe(now, Epoch(epoch), 2, Some(share));
            }
            admission.window
        };
        assert_eq!((window(0.1), window(0.001)), (2.0 * MEMBER_ROWS_MIN, 2.0 * MEMBER_ROWS_PRESUMED));
    }

    #[test]
    fn slow_epochs_keep_the_window_small_although_nobody_seems_busy() {
        assert!(window_after(&steady(2_000, 1.0, 2.0), 0.4) < 6_000.0);
    }

    #[test]
    fn after_a_slow_epoch_the_floor_comes_back_step_by_step() {
        let easy = |count| (0..count).map(|epoch| (10, 3.0 + f64::from(epoch), 3.1 + f64::from(epoch)));
        let window = |count| window_after(&Vec::from_iter([(10, 0.0, 2.0)].into_iter().chain(easy(count))), 0.1);
        assert!(window(1) < 3.0 * MEMBER_ROWS_MIN);
        assert_eq!(window(15), 2.0 * MEMBER_ROWS_PRESUMED);
    }

    #[test]
    fn a_long_interval_gets_epochs_that_fill_it() {
        let mut admission = admission_after(&steady(100_000, 0.1, 0.1), 1.0);
        for seconds in [0.1, 0.5, 1.0, 2.0] {
            admission.interval = Duration::from_secs_f64(seconds);
            assert!(admission.epoch_rows() > 1e6 * seconds && admission.backlog_rows_max() > 2e6 * seconds);
        }
    }

    #[test]
    fn epochs_that_wait_on_the_way_may_be_more_but_hold_no_more_than_three_seconds() {
        let seconds = |busy| admission_after(&steady(100_000, 0.1, 1.5), busy).backlog_rows_max() / 1e6;
        assert!((0.9..1.1).contains(&seconds(1.0)) && (2.5..3.0).contains(&seconds(0.6)) && seconds(0.4) < 3.3);
    }

    #[test]
    fn workers_that_wait_much_get_more_epochs_in_flight_and_not_larger_ones() {
        let with_long_epochs = |busy| {
            let mut admission = admission_after(&steady(500_000, 0.5, 2.5), busy);
            admission.interval = Duration::from_millis(500);
            [admission.backlog_rows_max() / admission.epoch_rows(), admission.overlapping_epochs()].map(f64::round)
        };
        assert_eq!([1.0, 0.5].map(with_long_epochs), [[2.0, 1.0], [5.0, 4.0]]);
    }

    #[test]
    fn rare_checkpoints_refuse_batches() {
        let (start, minute) = (Instant::now(), Duration::from_secs(60));
        let mut admission = admission_after(&[(10, 0.0, 0.1)], 0.1).with_checkpoint_interval(minute);
        assert!(admission.has_unsaved());
        assert_eq!(admission.restraint(start + 2 * minute), None);
        admission = admission.with_checkpoint_interval(Duration::from_secs(1));
        assert_eq!(admission.restraint(start + 2 * minute), Some(Restraint::Checkpoint));
    }

    #[test]
    fn a_new_leader_starts_from_the_window_of_the_last() {
        for window in [9_000, 5_000_000] {
            let mut admission = Admission::new(Instant::now(), Epoch(0), window);
            admission.observe(Instant::now(), Epoch(0), 4, None);
            assert!(admission.window().abs_diff(window) <= 1);
        }
    }

    #[test]
    fn idle_workers_are_credited_with_more_than_they_have_shown() {
        let steady = steady(100_000, 0.1, 0.1);
        assert!((900_000.0..1_100_000.0).contains(&window_after(&steady, 1.0)));
        assert!((1_800_000.0..2_200_000.0).contains(&window_after(&steady, 0.5)));
    }
}
