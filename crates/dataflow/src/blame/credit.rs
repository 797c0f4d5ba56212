//! Tells an epoch that is merely large from one that runs away.
//!
//! Work that is in proportion to the rows that an epoch reads, from its input or from state, is overload however long it
//! takes, and admission slows ingestion down for it. So those rows earn *credit*, which raises the limits on CPU time and
//! memory. Rows that an epoch makes out of few others earn nothing.
//!
//! Credit for CPU time can't be saved up. Otherwise a million harmless rows would let one poisonous row spin for minutes.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use freshet_protocol::Extent;
use freshet_protocol::runs::{RunError, RunReader};
use freshet_protocol::stop::Culprit;

use super::{Probe, watchdog};

/// What the views may spend on each row that is read, and on each of its bytes.
const NANOS_PER_ROW: u64 = 100_000;
const NANOS_PER_ROW_BYTE: u64 = 40;
/// One edit can replay any number of stored rows, and admission can't make that smaller. So once a replay has earned this
/// much, the views that can be built again may spend only so much on each of its rows and bytes.
const REPLAY_NANOS_MIN: u64 = 4_000_000_000;
const NANOS_PER_REPLAYED_ROW: u64 = 12_000;
const NANOS_PER_REPLAYED_BYTE: u64 = 20;
/// So much of that may be left over for later batches, since some operators gather many batches before they work.
const UNSPENT_NANOS_MAX: u64 = 1_000_000_000;
/// The most that a backfill gets on top of that. The other views wait for its steps too.
const BACKFILL_NANOS_MAX: u64 = 1_000_000_000;
/// What an operator may spend on each record that it receives, and on each of a record's first so many bytes.
const NANOS_PER_RECORD: u64 = 10_000;
const NANOS_PER_RECORD_BYTE: u64 = 15;
const CREDITED_RECORD_BYTES_MAX: u64 = 4096;
/// What reading a block of a sorted run may take, and each of its bytes as stored.
const NANOS_PER_BLOCK: u64 = 20_000;
const NANOS_PER_BLOCK_BYTE: u64 = 10;
/// The memory that each row or record may take beside its bytes, and how many copies of those there may be.
const MEMORY_PER_ROW: u64 = 1024;
const COPIES_MAX: u64 = 8;

/// A view whose rows have cost more than they earn may go on costing up to so many times that, which is 50 ms a row.
const COSTLY_FACTOR_MAX: f64 = 500.0;
/// In all it may take the limit once for each slice of input, since it is not its doing that they came in one epoch. And it
/// may always take the limit so many times.
const COSTLY_LIMITS_MIN: u64 = 4;

/// The steps of a trial that add up may take so many times what its rows have earned, which is 0.5 ms a row, and as
/// many times the limit. A lower limit than this one does not make that proof any weaker.
pub(super) const TRIAL_FACTOR: u32 = 5;
pub(super) const TRIAL_LIMIT_MIN: Duration = Duration::from_secs(2);

/// Views that have taken long in an epoch and have finished it. If they take longer still only because they get more rows,
/// that is overload.
pub struct CostlyViews {
    pub culprit: Culprit,
    /// Their CPU time, over what the epoch's rows had earned.
    factor: f64,
}

impl CostlyViews {
    pub fn new(culprit: Culprit, took: Duration, credit: &Credit) -> Self {
        Self { culprit, factor: took.as_nanos() as f64 / credit.earned.load(Relaxed).max(1) as f64 }
    }

    /// The CPU time that they may take in an epoch with this credit, which is twice as much for each row as before.
    pub fn cpu_allowance(&self, limit: Duration, credit: &Credit) -> Duration {
        let nanos = credit.earned.load(Relaxed) as f64 * (2.0 * self.factor).min(COSTLY_FACTOR_MAX);
        let limits = credit.slices.load(Relaxed).max(COSTLY_LIMITS_MIN) as u32;
        Duration::from_nanos(nanos as u64).min(limit.saturating_mul(limits))
    }
}

/// What one epoch has earned on one lane. Only the lane's thread writes to it, and the watchdog reads it.
///
/// All times are in nanoseconds of CPU time.
#[derive(Default)]
pub struct Credit {
    /// All that rows have earned.
    earned: AtomicU64,
    /// The part of that which replayed rows have earned, and what they would have at [`NANOS_PER_REPLAYED_ROW`].
    earned_by_replay: AtomicU64,
    earned_by_cheap_replay: AtomicU64,
    /// The time that rows have really taken, as far as they had earned it.
    spent: AtomicU64,
    unspent: AtomicU64,
    /// Time that is allowed without further conditions.
    granted: AtomicU64,
    /// Time that is allowed to the operator that is receiving, but not to its readers.
    advanced: AtomicU64,
    bytes: AtomicU64,
    /// How many slices of new input have been read.
    slices: AtomicU64,
}

fn add(counter: &AtomicU64, amount: u64) {
    counter.store(counter.load(Relaxed) + amount, Relaxed);
}

fn nanos_for(rows: usize, bytes: usize) -> u64 {
    rows as u64 * NANOS_PER_ROW + bytes as u64 * NANOS_PER_ROW_BYTE
}

/// Credit counts only once its rows are through, and little of it can be saved up. So operators must work on the rows that
/// they have gathered when those have earned this much.
pub(super) fn gathered_nanos_max(limit: Duration) -> u64 {
    (limit / 2).min(Duration::from_nanos(UNSPENT_NANOS_MAX)).as_nanos() as u64
}

impl Credit {
    /// Takes over another's credit. A lane has several epochs open, and its probe has the credit of the one that runs.
    pub fn copy_from(&self, other: &Credit) {
        for (own, other) in self.counters().into_iter().zip(other.counters()) {
            own.store(other.load(Relaxed), Relaxed);
        }
    }

    fn counters(&self) -> [&AtomicU64; 9] {
        let Credit {
            earned,
            earned_by_replay,
            earned_by_cheap_replay,
            spent,
            unspent,
            granted,
            advanced,
            bytes,
            slices,
        } = self;
        [earned, earned_by_replay, earned_by_cheap_replay, spent, unspent, granted, advanced, bytes, slices]
    }

    /// The CPU time that a view may take in the epoch.
    ///
    /// Beyond the `limit`, the view must cost no more than its rows have earned, and must be getting through them.
    pub fn cpu_allowance(&self, limit: Duration) -> Duration {
        self.cpu_allowance_for(self.earned.load(Relaxed), limit)
    }

    /// As [`Credit::cpu_allowance`], but a long replay counts only for as much as a cheap view needs.
    pub fn strict_cpu_allowance(&self, limit: Duration) -> Duration {
        self.cpu_allowance_for(self.strictly_earned_nanos(), limit)
    }

    /// What the rows have earned for a view that can be built again.
    pub fn strictly_earned_nanos(&self) -> u64 {
        let by_replay = self.earned_by_replay.load(Relaxed);
        let excess = by_replay.saturating_sub(REPLAY_NANOS_MIN.max(self.earned_by_cheap_replay.load(Relaxed)));
        self.earned.load(Relaxed).saturating_sub(excess)
    }

    /// The CPU time that a view may take in those steps of the epoch's trial that add up.
    pub fn cpu_allowance_on_trial(&self, limit: Duration) -> Duration {
        let nanos = self.earned.load(Relaxed) + self.granted.load(Relaxed) + self.advanced.load(Relaxed);
        limit.max(TRIAL_LIMIT_MIN).saturating_add(Duration::from_nanos(nanos)).saturating_mul(TRIAL_FACTOR)
    }

    fn cpu_allowance_for(&self, earned_nanos: u64, limit: Duration) -> Duration {
        let time = |counter: &AtomicU64| Duration::from_nanos(counter.load(Relaxed));
        let for_rows = Duration::from_nanos(earned_nanos).clamp(limit, limit.saturating_add(time(&self.spent)));
        for_rows.saturating_add(time(&self.granted) + time(&self.advanced))
    }

    /// The memory that the epoch may take beyond the limit for runaways.
    pub fn bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }

    /// So many rows have been read, and are about to be worked on. `bytes` is their size as they were stored.
    pub fn read(&self, rows: usize, bytes: usize) {
        add(&self.earned, nanos_for(rows, bytes));
        add(&self.unspent, nanos_for(rows, bytes));
        self.allow_memory(rows, bytes);
    }

    /// The rows that are [`Credit::read`] next are stored ones, which a join goes over again for an edit.
    pub fn replay(&self, rows: usize, bytes: usize) {
        add(&self.earned_by_replay, nanos_for(rows, bytes));
        self.allow_cheap_replay(rows, bytes);
    }

    /// As [`Credit::replay`], for the rows of a star join. Their bytes have earned already, as facts.
    pub fn replay_joined_facts(&self, rows: usize, bytes: usize) {
        add(&self.earned_by_replay, nanos_for(rows, 0));
        self.allow_cheap_replay(rows, bytes);
    }

    fn allow_cheap_replay(&self, rows: usize, bytes: usize) {
        add(
            &self.earned_by_cheap_replay,
            rows as u64 * NANOS_PER_REPLAYED_ROW + bytes as u64 * NANOS_PER_REPLAYED_BYTE,
        );
    }

    /// The rows that were read last are replayed facts, and sending them to their star join has taken so long. That is no
    /// view's doing, so only the rest of their credit counts as a replay's.
    pub fn sent_facts(&self, rows: usize, bytes: usize, nanos: u64) {
        add(&self.earned_by_replay, nanos_for(rows, bytes).saturating_sub(nanos));
    }

    /// The rows that were read last have taken so long.
    pub fn spend(&self, nanos: u64) {
        let unspent = self.unspent.load(Relaxed);
        let covered = nanos.min(unspent);
        add(&self.spent, covered);
        self.unspent.store((unspent - covered).min(UNSPENT_NANOS_MAX), Relaxed);
    }

    /// All the rows that were read since the credit was `earlier` have taken so long together.
    pub fn spend_since(&self, earlier: &Credit, nanos: u64) {
        let earned = self.earned.load(Relaxed) - earlier.earned.load(Relaxed);
        self.spent.fetch_max(earlier.spent.load(Relaxed) + nanos.min(earned), Relaxed);
    }

    /// A slice of the epoch's own input is being read.
    pub fn count_slice(&self) {
        add(&self.slices, 1);
    }

    /// So many rows are being read for a backfill. They earn this beside what [`Credit::read`] gives them, since the first
    /// step of a backfill is sized before anything is known about its cost.
    pub fn backfill(&self, rows: usize) {
        let room = BACKFILL_NANOS_MAX.saturating_sub(self.granted.load(Relaxed));
        add(&self.granted, nanos_for(rows, 0).min(room));
        self.allow_memory(rows, 0);
    }

    /// An operator is about to receive so many records.
    pub fn begin_receiving(&self, records: usize, bytes: usize) {
        let credited_bytes = (bytes as u64).min(records as u64 * CREDITED_RECORD_BYTES_MAX);
        self.advanced.store(records as u64 * NANOS_PER_RECORD + credited_bytes * NANOS_PER_RECORD_BYTE, Relaxed);
        self.allow_memory(records, bytes);
    }

    /// Whether most of the rows that have been read are stored ones, which an edit has replayed.
    pub fn is_mostly_replay(&self) -> bool {
        2 * self.earned_by_replay.load(Relaxed) > self.earned.load(Relaxed)
    }

    /// Whether the work is that of an operator on all its records, and not that of its readers on a few rows.
    pub fn is_receiving(&self) -> bool {
        self.advanced.load(Relaxed) > 0
    }

    /// The receiving operator has read so many stored rows, which count like as many records.
    pub fn extend_advance(&self, rows: usize) {
        add(&self.advanced, rows as u64 * NANOS_PER_RECORD);
        self.allow_memory(rows, 0);
    }

    /// The receiving operator has itself taken so much time. Returns how much of that its records do not cover.
    pub fn spend_advance(&self, nanos: u64) -> u64 {
        let advanced = self.advanced.load(Relaxed);
        let covered = nanos.min(advanced);
        add(&self.granted, covered);
        self.advanced.store(advanced - covered, Relaxed);
        nanos - covered
    }

    /// Sets what is left of the receiving operator's credit, and returns what it was.
    pub fn replace_advance(&self, nanos: u64) -> u64 {
        let before = self.advanced.load(Relaxed);
        self.advanced.store(nanos, Relaxed);
        before
    }

    fn allow_memory(&self, rows: usize, bytes: usize) {
        add(&self.bytes, rows as u64 * MEMORY_PER_ROW + bytes as u64 * COPIES_MAX);
    }
}

/// Gives a lane credit for reading sorted runs, so that no view is stopped because its state is on disk.
pub struct CreditedReader {
    pub reader: Arc<dyn RunReader>,
    pub probe: Arc<Probe>,
}

impl RunReader for CreditedReader {
    fn read(&self, extents: &[Extent], accept: &mut dyn FnMut(usize, &[u8]) -> bool) -> Result<(), RunError> {
        // Merges read through it too, on other threads.
        if self.probe.clock.load(Relaxed) == watchdog::own_cpu_clock() {
            let bytes: u64 = extents.iter().map(|extent| u64::from(extent.len)).sum();
            add(&self.probe.credit.granted, extents.len() as u64 * NANOS_PER_BLOCK + bytes * NANOS_PER_BLOCK_BYTE);
            add(&self.probe.blocks_read, extents.len() as u64);
            self.probe.credit.allow_memory(extents.len(), bytes as usize);
        }
        self.reader.read(extents, accept)
    }

    fn is_disk_full(&self) -> bool {
        self.reader.is_disk_full()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: Duration = Duration::from_secs(2);

    /// Works on batches of 4,000 rows, each row taking so many microseconds. Returns when the view would be stopped.
    fn seconds_until_stopped(batches: impl IntoIterator<Item = u64>) -> Option<f64> {
        let (credit, mut took) = (Credit::default(), Duration::ZERO);
        for micros in batches {
            credit.read(4000, 0);
            took += Duration::from_micros(4000 * micros);
            if took > credit.cpu_allowance(LIMIT) {
                return Some(credit.cpu_allowance(LIMIT).as_secs_f64());
            }
            credit.spend(4000 * micros * 1000);
        }
        None
    }

    #[test]
    fn a_flood_of_rows_of_ordinary_cost_stops_nothing() {
        assert_eq!(seconds_until_stopped([95; 1000]), None);
        // An operator that gathers eight batches.
        assert_eq!(seconds_until_stopped([0, 0, 0, 0, 0, 0, 0, 320].repeat(100)), None);
    }

    #[test]
    fn rows_that_cost_more_than_they_earn_get_no_more_than_the_limit() {
        assert_eq!(seconds_until_stopped([130; 1000]), Some(2.0));
    }

    #[test]
    fn a_view_that_is_known_to_be_costly_gets_time_for_a_few_thousand_rows_and_no_more() {
        let credit_for = |rows| {
            let credit = Credit::default();
            credit.read(rows, 0);
            credit
        };
        let views = CostlyViews::new(Culprit::Views(Vec::new()), Duration::from_millis(500), &credit_for(1000));
        let seconds = |rows| views.cpu_allowance(LIMIT, &credit_for(rows)).as_secs();
        assert_eq!([seconds(1), seconds(4000), seconds(1_000_000)], [0, 4, 8]);
    }

    #[test]
    fn a_large_step_of_a_backfill_does_not_let_a_poisonous_row_spin() {
        let credit = Credit::default();
        credit.backfill(200_000);
        credit.read(200_000, 0);
        assert_eq!(credit.cpu_allowance(LIMIT), Duration::from_secs(3));
    }

    #[test]
    fn a_million_cheap_rows_do_not_let_a_poisonous_one_spin() {
        assert_eq!(seconds_until_stopped([1; 250].into_iter().chain([1_000_000])), Some(3.0));
    }
}
